package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/lab/require"
)

func TestAZeroThatWouldMeanTheDefaultIsRefused(t *testing.T) {
	for args, refused := range map[string]bool{
		"init --groups 1": false, "init --groups 1 --max-store-mib 0": true, "init --groups 1 --base-port 0": true,
		"serve --group 0 --slot 0": false, "serve --group 0 --slot 0 --max-clients 0": true,
	} {
		command, err := kong.Must(&commands{}, kong.Vars{"version": ""}).Parse(strings.Fields(args))
		require.NoError(t, err)
		if err := refuseZeros(command); (err != nil) != refused {
			t.Errorf("muster %s: %v", args, err)
		}
	}
}

func TestAnEmptyValueOrAnOctalNumberIsRefused(t *testing.T) {
	for args, refused := range map[string]bool{
		"backup|--to|b|--recipient|age1x": false, "backup|--to|b|--recipient|": true, "backup|--to|b|--recipient=": true,
		"backup|--to|b|--recipient|age1x|--recipient|": true, "backup|--to|b|--recipient|,": true, "status|--dir|": true,
		"backup|--to|010|--keep|10|--timeout|05s": false, "backup|--to|b|--keep|010": true,
		"serve|--group|0|--slot|0": false, "serve|--group=010|--slot|0": true, "rotate|routes|--group|1,010": true,
	} {
		command, err := kong.Must(&commands{}, kong.Vars{"version": ""}, refuseOctal).Parse(strings.Split(args, "|"))
		if err == nil {
			err = refuseEmpty(command)
		}
		if (err != nil) != refused {
			t.Errorf("muster %s: %v", args, err)
		}
	}
}
