package record

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"mime/quotedprintable"
	"net/http"
	"net/textproto"
	"strings"

	"example.com/muster/internal/serve/udsf/sbi"
)

// DefaultType is that of a block that came with none.
const DefaultType = "application/octet-stream"

// ParseMultipart reads a body that has some JSON, which is a meta or a patch, and then blocks.
func ParseMultipart(contentType string, body []byte) (first []byte, blocks []Part, _ error) {
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if err != nil || mediaType != "multipart/mixed" && mediaType != "multipart/related" {
		return nil, nil, sbi.Problemf(http.StatusUnsupportedMediaType, "", "the Content-Type must be multipart/mixed, with a boundary")
	}
	parts, err := parseParts(body, parameters["boundary"])
	switch {
	case err != nil:
		return nil, nil, sbi.Malformed("the multipart body: %.200v", err)
	case len(parts) > 1+MaxBlocks:
		return nil, nil, sbi.TooLarge("a record may have %d blocks", MaxBlocks)
	case len(parts) == 0 || parts[0].Type != "" && !strings.Contains(strings.ToLower(parts[0].Type), "json"):
		return nil, nil, sbi.Missing("a first part of JSON")
	}
	blocks, seen := parts[1:], map[string]bool{}
	for i := range blocks {
		b := &blocks[i]
		b.Type = cmp.Or(b.Type, DefaultType)
		if err := cmp.Or(CheckName("a block's Content-Id", b.ID), CheckName("a block's Content-Type", b.Type)); err != nil {
			return nil, nil, err
		}
		if seen[b.ID] {
			return nil, nil, sbi.Malformed("two blocks have the Content-Id %q", b.ID)
		}
		seen[b.ID] = true
	}
	return parts[0].Data, blocks, nil
}

// parseParts stops once it has more parts than a record may.
func parseParts(body []byte, boundary string) (parts []Part, _ error) {
	// The reader takes a body that ends within a part's headers for a whole one.
	if !bytes.Contains(body, []byte("\n--"+boundary+"--")) {
		return nil, fmt.Errorf("it lacks the closing boundary --%s--", boundary)
	}
	reader := multipart.NewReader(bytes.NewReader(body), boundary)
	data := bytes.NewBuffer(make([]byte, 0, len(body)+bytes.MinRead))
	for len(parts) <= 1+MaxBlocks {
		part, err := reader.NextRawPart()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		var decoded io.Reader = part
		switch encoding := strings.ToLower(part.Header.Get("Content-Transfer-Encoding")); encoding {
		case "", "binary", "8bit", "7bit":
		case "base64":
			decoded = base64.NewDecoder(base64.StdEncoding, part)
		case "quoted-printable":
			decoded = quotedprintable.NewReader(part)
		default:
			return nil, fmt.Errorf("unknown Content-Transfer-Encoding %q", encoding)
		}
		start := data.Len()
		if _, err := data.ReadFrom(decoded); err != nil {
			return nil, err
		}
		parts = append(parts, Part{ID: part.Header.Get("Content-Id"), Type: part.Header.Get("Content-Type"), Data: data.Bytes()[start:]})
	}
	return parts, nil
}

// Multipart returns a body of the type multipart/subtype.
func Multipart(subtype string, parts []Part) (contentType string, body []byte) {
	size := Overhead
	for _, p := range parts {
		size += p.Size()
	}
	out := bytes.NewBuffer(make([]byte, 0, size))
	writer := multipart.NewWriter(out) // it cannot fail, on a buffer
	for _, p := range parts {
		w, _ := writer.CreatePart(textproto.MIMEHeader{"Content-Id": {p.ID}, "Content-Type": {p.Type}, "Content-Transfer-Encoding": {"binary"}})
		_, _ = w.Write(p.Data)
	}
	_ = writer.Close()
	return "multipart/" + subtype + "; boundary=" + writer.Boundary(), out.Bytes()
}

// Overhead is enough for a boundary and the names of a part's headers.
const Overhead = 140

// Size is at least what the part takes in a multipart body.
func (p Part) Size() int { return Overhead + len(p.ID) + len(p.Type) + len(p.Data) }
