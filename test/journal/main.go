// Command journal writes the journal's two indexes from its pages. Run it at the root, as `make journal` does.
//
// A page is listed under its title. A decision names its section in a comment, as in <!-- topic: Speed -->.
// A bug is open if the known issues link to it.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	knownIssues = "docs/known-issues.md"
	generated   = "<!-- Written by `make journal`, from the pages. Do not edit. -->\n\n"
	otherTopic  = "Other"
)

var topics = []string{
	"The protocol", "The standby copy", "What an actor can do, and how it is seen", "Exposing it, and operating it",
	"Knowing that it is right", "Speed", otherTopic,
}

var (
	titlePattern = regexp.MustCompile(`\A# (.+)`)
	topicPattern = regexp.MustCompile(`<!-- topic: (.+?) -->`)
)

type page struct{ name, title, topic string }

func main() {
	check := flag.Bool("check", false, "change nothing, and fail if an index is out of date")
	flag.Parse()
	log.SetFlags(0)
	for path, text := range map[string]string{"journal/README.md": decisions(), "journal/bugs/README.md": bugs()} {
		if !*check {
			if err := os.WriteFile(path, []byte(generated+text), 0o644); err != nil {
				log.Fatal(err)
			}
		} else if !bytes.Equal(read(path), []byte(generated+text)) {
			log.Fatalf("%s is out of date: run 'make journal'.", path)
		}
	}
}

func decisions() string {
	var text strings.Builder
	text.WriteString("# The journal\n\nOne page for each decision: the problem, what was tried, the numbers, and the wrong guesses. " +
		"Pages describe the code as it was when they were written.\nEach bug has a page in [bugs](bugs/README.md). " +
		"Older measurements are in [results](results), and the latest in [docs/performance.md](../docs/performance.md).\n")
	all := pages("journal")
	for _, topic := range topics {
		heading := fmt.Sprintf("\n## %s\n\n", topic)
		for _, p := range all {
			if p.topic == topic {
				fmt.Fprintf(&text, "%s- [%s](%s.md)\n", heading, p.title, p.name)
				heading = ""
			}
		}
	}
	return text.String()
}

func bugs() string {
	var open, fixed strings.Builder
	known := string(read(knownIssues))
	for _, p := range pages("journal/bugs") {
		list := &fixed
		if strings.Contains(known, "](../journal/bugs/"+p.name+".md)") {
			list = &open
		}
		fmt.Fprintf(list, "- [%s](%[1]s.md): %s\n", p.name, p.title)
	}
	return fmt.Sprintf("# Bugs\n\n## Open\n\nThese are the [known issues](../../%s). Some are fixed in part, as their pages say.\n\n%s\n## Fixed\n\n%s",
		knownIssues, &open, &fixed)
}

// pages lists a folder's pages in the order of their names.
func pages(dir string) (all []page) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.md")) // the pattern is well formed
	for _, path := range paths {
		p := page{name: strings.TrimSuffix(filepath.Base(path), ".md"), topic: otherTopic}
		if p.name == "README" {
			continue
		}
		text := read(path)
		title := titlePattern.FindSubmatch(text)
		if title == nil {
			log.Fatalf("%s must begin with a title", path)
		}
		p.title = string(title[1])
		if topic := topicPattern.FindSubmatch(text); topic != nil {
			p.topic = string(topic[1])
		}
		if !slices.Contains(topics, p.topic) {
			log.Fatalf("%s has the topic %q, which is none of %q", path, p.topic, topics)
		}
		all = append(all, p)
	}
	return all
}

func read(path string) []byte {
	text, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	return text
}
