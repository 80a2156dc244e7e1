package main

import (
	"context"
	"fmt"
)

// completionScripts have a shell run muster with the unfinished line in
// COMP_LINE. kongplete answers from the same model that parses the command
// line, so completion cannot fall behind it. Where it offers nothing, the shell
// offers files.
var completionScripts = map[string]string{
	"bash": "complete -o default -C muster muster",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C muster muster",
	"fish": "complete -c muster -a '(COMP_LINE=(commandline -cp) muster)'",
}

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

func (completionCmd) Help() string {
	return `Add the line for your shell to its start-up file. muster must be on the PATH.

    source <(muster completion bash)     # ~/.bashrc
    source <(muster completion zsh)      # ~/.zshrc, after compinit
    muster completion fish | source      # ~/.config/fish/config.fish`
}

func (c *completionCmd) Run(context.Context) error {
	_, err := fmt.Println(completionScripts[c.Shell])
	return err
}
