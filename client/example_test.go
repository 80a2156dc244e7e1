package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"example.com/muster/client"
)

// PDU is what these examples keep about a subscriber's data session.
type PDU struct {
	IP    string
	Bytes int
}

func Example() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Options{Addrs: []string{voterAddr()}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	sessions := client.JSON[PDU](c)

	created, err := sessions.Create(ctx, "pdu:1", "smf-1", PDU{IP: "10.45.0.1"}, client.TTL(time.Hour))
	if err != nil {
		log.Fatal(err)
	}
	if _, err := sessions.Handover(ctx, "pdu:1", created.Fence, "smf-2"); err != nil {
		log.Fatal(err)
	}

	// The first owner has not heard of the handover.
	_, err = sessions.Update(ctx, "pdu:1", created.Fence, PDU{IP: "10.45.0.99"})
	fmt.Println("fenced:", errors.Is(err, client.ErrFenced))

	s, err := sessions.Get(ctx, "pdu:1")
	fmt.Println(s.Owner, s.Value.IP, err)
	// Output:
	// fenced: true
	// smf-2 10.45.0.1 <nil>
}

func ExampleStore_Modify() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	sessions := client.JSON[PDU](c)
	mine := must(sessions.Create(ctx, "pdu:2", "smf-1", PDU{Bytes: 100}))

	s, err := sessions.Modify(ctx, "pdu:2", mine.Fence, func(s *client.Session[PDU]) error {
		s.Value.Bytes += 1500
		s.Tags["state"] = "active"
		return nil
	})
	fmt.Println(s.Value.Bytes, s.Tags, err)
	// Output: 1600 map[state:active] <nil>
}

func ExampleStore_Lookup() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	sessions := client.JSON[PDU](c)
	mine := must(sessions.Create(ctx, "pdu:3", "smf-1", PDU{}, client.Alias("ip:10.45.0.3"), client.Alias("guti:old")))

	_, err := sessions.Create(ctx, "pdu:4", "smf-1", PDU{}, client.Alias("ip:10.45.0.3"))
	fmt.Println(err)

	// One write changes the GUTI: the session never has both, or neither.
	must(sessions.Update(ctx, "pdu:3", mine.Fence, PDU{}, client.Unalias("guti:old"), client.Alias("guti:new")))
	s := must(sessions.Lookup(ctx, "guti:new"))
	fmt.Println(s.Key, s.Aliases)
	_, err = sessions.Lookup(ctx, "guti:old")
	fmt.Println(err)
	// Output:
	// muster: the alias belongs to another session: "pdu:3" carries "ip:10.45.0.3"
	// pdu:3 [ip:10.45.0.3 guti:new]
	// muster: not found
}

func ExampleStore_TakeOver() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	sessions := client.JSON[PDU](c)
	for i := range 3 {
		must(sessions.Create(ctx, fmt.Sprint("pdu:5", i), "smf-failed", PDU{}))
	}

	taken, err := sessions.TakeOver(ctx, client.Filter{Owner: "smf-failed"}, func(client.Info) string { return "smf-2" })
	fmt.Println(len(taken), "sessions now belong to", taken[0].Owner, err)
	// Output: 3 sessions now belong to smf-2 <nil>
}

func ExampleStore_Consume() {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	c := connect()
	defer c.Close()
	sessions := client.JSON[PDU](c)
	if err := c.Subscribe(ctx, "address-pool"); err != nil {
		log.Fatal(err)
	}
	must(sessions.Create(ctx, "pdu:6", "smf-1", PDU{IP: "10.45.0.6"}, client.TTL(10*time.Millisecond)))

	err := sessions.Consume(ctx, client.Consumer[PDU]{
		Name: "address-pool", Prefix: "pdu:",
		Expired: func(_ context.Context, s client.Session[PDU]) error {
			fmt.Println("release", s.Value.IP)
			stop() // a real consumer runs for as long as its process
			return nil
		},
	})
	fmt.Println(err)
	// Output:
	// release 10.45.0.6
	// context canceled
}

func ExamplePipeline() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	p := client.JSON[string](c).Pipeline()
	for n := range uint64(100) {
		p.Create(ctx, n, fmt.Sprint("piped:", n), "smf-9", "internet")
	}
	created := 0
	for p.Flush(); p.Pending() > 0; {
		<-p.Ready() // a server would select on its requests too
		for outcome := range p.Outcomes() {
			if outcome.Err == nil {
				created++
			}
		}
	}
	fmt.Println(created)
	// Output: 100
}
