package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/statemachine"
)

// A replica is what one process of Dragonboat is told.
type replica struct {
	ID                     uint64
	Peers                  map[uint64]string
	Addr, Certificate, Log string
}

const (
	shard = 1 // a process has only one
	// leading is what a replica prints when it first leads, and listens.
	leading = "this replica leads"
	// callTimeout is when a replica gives a call up. It is the generator's default.
	callTimeout = 5 * time.Second
)

// runReplica returns only if it fails.
func runReplica(description string) error {
	var r replica
	if err := json.Unmarshal([]byte(description), &r); err != nil {
		return err
	}
	hostConfig := config.NodeHostConfig{
		NodeHostDir: "data", RaftAddress: r.Peers[r.ID], RTTMillisecond: 100,
		MutualTLS: true, CAFile: r.Certificate, CertFile: r.Certificate, KeyFile: r.Certificate,
	}
	// The defaults have sixteen of each, for a process with many groups.
	hostConfig.Expert.Engine = config.EngineConfig{ExecShards: 1, CommitShards: 1, ApplyShards: 1, SnapshotShards: 1, CloseShards: 1}
	hostConfig.Expert.LogDB = config.GetDefaultLogDBConfig()
	hostConfig.Expert.LogDB.Shards = 1
	if r.Log == "tan" {
		hostConfig.Expert.LogDBFactory = tan.Factory
	}
	host, err := dragonboat.NewNodeHost(hostConfig)
	if err != nil {
		return err
	}
	sessions := &table{rows: map[string]row{}}
	err = host.StartConcurrentReplica(r.Peers, false, func(uint64, uint64) statemachine.IConcurrentStateMachine { return sessions },
		config.Config{ShardID: shard, ReplicaID: r.ID, CheckQuorum: true, PreVote: true, ElectionRTT: 20, HeartbeatRTT: 1, CompactionOverhead: 10_000})
	if err != nil {
		return err
	}
	pair, err := tls.LoadX509KeyPair(r.Certificate, r.Certificate)
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", r.Addr, &tls.Config{Certificates: []tls.Certificate{pair}})
	if err != nil {
		return err
	}
	go r.tend(host, sessions)
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go serveFrames(host, conn)
	}
}

// tend says when the replica first leads, and takes snapshots. Dragonboat's own rule for those counts entries, whatever their size.
func (r replica) tend(host *dragonboat.NodeHost, sessions *table) {
	led := false
	for range time.Tick(200 * time.Millisecond) {
		if leader, _, known, _ := host.GetLeaderID(shard); known && leader == r.ID && !led {
			fmt.Println(leading)
			led = true
		}
		if sessions.needsSnapshot() {
			ctx, cancel := context.WithTimeout(context.Background(), startup)
			_, _ = host.SyncRequestSnapshot(ctx, shard, dragonboat.SnapshotOption{}) // one that fails only leaves the log longer
			cancel()
		}
	}
}

func serveFrames(host *dragonboat.NodeHost, conn net.Conn) {
	defer conn.Close()
	for in := bufio.NewReader(conn); ; {
		frame, err := readFrame(in, nil)
		if err != nil {
			return
		}
		go func() { conn.Write(answer(host, frame)) }() // if that fails, so does the next read
	}
}

// answer makes one entry of a frame's writes. Once that is applied, the reads need no round of their own.
func answer(host *dragonboat.NodeHost, frame []byte) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	entry := make([]byte, 0, len(frame))
	for it := range itemsOf(frame) {
		if len(it.value) > 0 {
			entry = it.appendTo(entry)
		}
	}
	var reply any
	var saved statemachine.Result
	var err error
	if len(entry) == 0 {
		reply, err = host.SyncRead(ctx, shard, query{frame: frame})
	} else if saved, err = host.SyncPropose(ctx, host.GetNoOPSession(shard), entry); err == nil {
		reply, err = host.StaleRead(shard, query{frame, saved.Value})
	}
	if err == nil {
		return reply.([]byte)
	}
	var failed []byte
	for it := range itemsOf(frame) {
		failed = item{ticket: it.ticket, version: unknownVersion}.appendTo(failed)
	}
	return failed
}
