package docs

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var repository = os.DirFS("..")

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	pages := readPages(t)
	for name, p := range pages {
		for _, link := range p.links {
			to, err := url.Parse(link)
			if err != nil {
				t.Errorf("%s: %v", name, err)
				continue
			}
			if to.IsAbs() {
				continue
			}
			file := name
			if to.Path != "" {
				file = path.Join(path.Dir(name), to.Path)
			}
			if _, err := fs.Stat(repository, file); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, link)
			} else if target, ok := pages[file]; ok && to.Fragment != "" && !target.anchors[to.Fragment] {
				t.Errorf("%s links to %s, which has no such heading", name, link)
			}
		}
	}
}

type page struct {
	links   []string
	anchors map[string]bool
}

// readPages returns every Markdown file, by its path from the repository's root.
func readPages(t *testing.T) map[string]page {
	pages := map[string]page{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "bin", "out", "vendor"}, name):
			return fs.SkipDir
		case path.Ext(name) != ".md":
			return nil
		}
		source, err := fs.ReadFile(repository, name)
		pages[name] = parsePage(source)
		return err
	})
	must(t, err)
	return pages
}

// notInAnchor is what GitHub drops from a heading to make its anchor.
var notInAnchor = regexp.MustCompile(`[^\pL\pN_ -]`)

func parsePage(source []byte) page {
	p := page{anchors: map[string]bool{}}
	var visit func(ast.Node) string // returns the node's words
	visit = func(n ast.Node) (words string) {
		for child := n.FirstChild(); child != nil; child = child.NextSibling() {
			words += visit(child)
		}
		switch n := n.(type) {
		case *ast.Text:
			return string(n.Value(source))
		case *ast.Link:
			p.links = append(p.links, string(n.Destination))
		case *ast.Image:
			p.links = append(p.links, string(n.Destination))
		case *ast.Heading:
			first := strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(words), ""), " ", "-")
			anchor := first
			for i := 1; p.anchors[anchor]; i++ {
				anchor = fmt.Sprint(first, "-", i)
			}
			p.anchors[anchor] = true
		}
		return words
	}
	visit(goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source)))
	return p
}
