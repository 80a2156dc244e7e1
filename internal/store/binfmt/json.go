package binfmt

import "encoding/json"

// JSON encodes a value of one of Muster's own types. Only a bug can make that fail, so it panics.
func JSON(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}

// JSONFile is JSON for a file that people read: it is indented, and ends with a newline.
func JSONFile(value any) []byte {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(text, '\n')
}
