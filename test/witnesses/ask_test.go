//go:build full

package witnesses

import (
	"fmt"
	"testing"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/witness"
)

func TestAnOperatorUnderstandsAWitnessesReply(t *testing.T) {
	f := boot(t, 1)
	operator := admin.NewClient(f.Config)
	defer operator.Close()
	f.Await("the operator reads the group's record", func() error {
		reply, err := operator.AskWitness(t.Context(), 0, witness.Request{Op: witness.Read})
		if err == nil && len(reply.Records) != 1 {
			return fmt.Errorf("the reply is %+v", reply)
		}
		return err
	})
}
