package main

import (
	"os"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
)

func TestAShrinksCodeIsGoodOnce(t *testing.T) {
	two, err := initialise(t, "--groups 2 --kubernetes core")
	require.NoError(t, err)
	resize := func(groups int, code string, dryRun bool) error {
		f, err := fleet.Load(two.Dir)
		require.NoError(t, err)
		next, err := f.Resized(f.Voters[:groups], nil)
		require.NoError(t, err)
		c := resizeCmd{Groups: groups, Confirm: code}
		c.DryRun = dryRun
		return c.writeFiles(f, next)
	}
	shrink, now := retiring(two, &fleet.Config{Groups: 1}), time.Now()
	require.ErrorSays(t, resize(1, "", false), "no code")
	require.ErrorSays(t, resize(1, widening(two).code(now), false), "not for this step")
	require.ErrorSays(t, resize(1, shrink.code(now.Add(-2*codeLife)), false), "over an hour old")
	require.NoError(t, resize(1, shrink.code(now), true), resize(1, shrink.code(now), false), resize(2, "", false))
	for _, old := range []time.Time{now, now.Add(-time.Second)} {
		require.ErrorSays(t, resize(1, shrink.code(old), false), "from before the last step")
	}
	require.NoError(t, resize(1, shrink.code(now.Add(time.Second)), false))
}

func TestOpenBugAShrinksCodeWorksAgainInAnotherFolder(t *testing.T) {
	mine, err := initialise(t, "--groups 2 --kubernetes core")
	require.NoError(t, err)
	other := fleet.Folder(t.TempDir())
	require.NoError(t, os.CopyFS(other.Dir, os.DirFS(mine.Dir)))
	shrink := retiring(mine, &fleet.Config{Groups: 1})
	code := shrink.code(time.Now())
	require.NoError(t, shrink.take(mine, code, false))
	openbug.Shows(t, shrink.take(other, code, false) == nil, "the code is taken twice")
}
