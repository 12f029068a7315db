package mutants

import (
	"go/scanner"
	"go/token"
)

// A lexeme is a token of Go, with its place in the text.
type lexeme struct {
	text     string
	from, to int
	optional bool // a semicolon or a trailing comma, which comes and goes with line breaks
}

// lex splits code into tokens, and leaves out its comments and its layout.
func lex(code string) []lexeme {
	var s scanner.Scanner
	file := token.NewFileSet().AddFile("", -1, len(code))
	s.Init(file, []byte(code), nil, 0)
	var all []lexeme
	for {
		pos, kind, text := s.Scan()
		closes := kind == token.RPAREN || kind == token.RBRACE || kind == token.RBRACK || kind == token.EOF
		if last := len(all) - 1; closes && last >= 0 && all[last].text == "," {
			all[last].optional = true
		}
		switch {
		case kind == token.EOF:
			return all
		case text == "\n":
			continue
		case text == "":
			text = kind.String()
		}
		all = append(all, lexeme{text, file.Offset(pos), file.Offset(pos) + len(text), kind == token.SEMICOLON})
	}
}

// A span is a range of bytes.
type span struct{ from, to int }

// occurrences finds each place where code has the tokens of pattern.
func occurrences(code, pattern string) []span {
	have, want := lex(code), lex(pattern)
	var found []span
	for i, first := range have {
		if len(want) == 0 || first.text != want[0].text {
			continue
		}
		if n := matchedPrefix(have[i:], want); n > 0 {
			found = append(found, span{first.from, have[i+n-1].to})
		}
	}
	return found
}

// matchedPrefix returns how many of the first tokens of have match want, or 0 if they do not.
func matchedPrefix(have, want []lexeme) int {
	n := 0
	for len(want) > 0 {
		switch more := n < len(have); {
		case more && have[n].text == want[0].text:
			n, want = n+1, want[1:]
		case want[0].optional:
			want = want[1:]
		case more && have[n].optional:
			n++
		default:
			return 0
		}
	}
	return n
}
