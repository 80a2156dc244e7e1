// Command journal writes the journal's index, journal/README.md. Run it from the repository's root.
//
// An entry's first line is its title. A comment such as <!-- topic: the protocol --> chooses its heading in the index.
package main

import (
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

const preface = `# The journal
<!-- Written by "make journal". Do not edit. -->

One file for each key decision: the problem, the options with their numbers, the choice, and what failed. Begin with [incarnations](incarnations.md).
[The glossary](../docs/reference/glossary.md) has the words. There is also a file for [each bug](bugs), for [each changed test](changed-tests),
and for [each series of runs](runs).
`

var topicComment = regexp.MustCompile(`<!-- topic: (.+) -->`)

func main() {
	text, err := index(os.DirFS("journal"))
	if err == nil {
		err = os.WriteFile("journal/README.md", []byte(text), 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func index(journal fs.FS) (string, error) {
	files, err := fs.ReadDir(journal, ".")
	if err != nil {
		return "", err
	}
	lists := map[string]string{} // by topic
	for _, file := range files {
		name, isPage := strings.CutSuffix(file.Name(), ".md")
		if !isPage || name == "README" {
			continue
		}
		page, err := fs.ReadFile(journal, file.Name())
		if err != nil {
			return "", err
		}
		topic := "various"
		if match := topicComment.FindSubmatch(page); match != nil {
			topic = string(match[1])
		}
		title, _, _ := strings.Cut(strings.TrimPrefix(string(page), "# "), "\n")
		lists[topic] += fmt.Sprintf("- [%s](%s): %s\n", name, file.Name(), title)
	}
	text := preface
	for _, topic := range slices.Sorted(maps.Keys(lists)) {
		text += "\n## " + strings.ToUpper(topic[:1]) + topic[1:] + "\n" + lists[topic]
	}
	return text, nil
}
