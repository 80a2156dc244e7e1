//go:build full

package udsf

import (
	"fmt"
	"sync"
	"testing"

	"example.com/muster/internal/lab/openbug"
)

func TestOpenBugASchemaIsDeletedAsARecordBeginsToUseIt(t *testing.T) {
	g, both := calm(t), false
	for i := 0; i < 10 && !both; i++ {
		g.must(201, fmt.Sprint("PUT meta-schemas/", i), document(`{"schemaId":"%d","metaTags":[{"tagName":"a","keyType":"SEARCH_KEY"}]}`, i))
		var deletion message
		var deleting sync.WaitGroup
		deleting.Go(func() { deletion, _ = g.try(t.Context(), fmt.Sprint("DELETE meta-schemas/", i), nothing) })
		use, _ := g.try(t.Context(), fmt.Sprint("PUT records/", i), mixed(fmt.Sprintf(`{"schemaId":"%d"}`, i)))
		deleting.Wait()
		both = deletion.status == 204 && use.status == 201
	}
	openbug.MayShow(t, both, "a schema's deletion and its first use both succeed")
}
