package main

import (
	"fmt"
	"html"
	"math"
	"strings"
)

const (
	red, blue, grey, pale, black = "#c2410c", "#1d4ed8", "#8b929e", "#e5e7eb", "#111827"

	width                    = 820
	left, right, top, bottom = 80, 790, 60, 340 // a chart's frame
	steps                    = 4                // between the lines across it
)

type point struct{ x, y float64 }

// A canvas is an SVG picture that grows downward.
type canvas struct {
	body   strings.Builder
	height float64
}

func (c *canvas) svg() []byte {
	return fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%[1]d" height="%.0[2]f" font-family="sans-serif" font-size="13">
<rect width="%[1]d" height="%.0[2]f" fill="white"/>
%[3]s</svg>
`, width, c.height, c.body.String())
}

func (c *canvas) text(x, y float64, anchor, colour, s string) {
	fmt.Fprintf(&c.body, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(s))
}

func (c *canvas) box(x, y, w, h float64, colour string) {
	fmt.Fprintf(&c.body, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", x, y, w, h, colour)
}

// bars adds a panel with a bar for each row. Those of today's Berth are blue.
func (c *canvas) bars(title string, rows []row, value func(row) float64) {
	const start, longest, pitch = 180, 560, 20
	most := 0.0
	for _, r := range rows {
		most = max(most, value(r))
	}
	c.text(20, c.height+24, "start", black, title)
	c.height += 36
	for _, r := range rows {
		colour, length := grey, longest*value(r)/most
		if strings.HasPrefix(r.Name, "Berth") {
			colour = blue
		}
		c.text(start-8, c.height+12, "end", black, r.Name)
		c.box(start, c.height, length, pitch-5, colour)
		c.text(start+length+6, c.height+12, "start", black, fmt.Sprintf("%.0f", value(r)))
		c.height += pitch
	}
	c.height += 10
}

// A scale is a chart's upright axis. Heights are in steps.
type scale struct {
	height func(value float64) float64
	label  func(height int) string
}

// waits is logarithmic, from 1 ms to 10 s.
var waits = scale{
	height: func(ms float64) float64 { return math.Log10(max(ms, 1)) },
	label:  func(height int) string { return fmt.Sprintf("%.0f ms", math.Pow10(height)) },
}

func upTo(most float64) scale {
	return scale{
		height: func(value float64) float64 { return steps * value / most },
		label:  func(height int) string { return fmt.Sprint(most * float64(height) / steps) },
	}
}

type chart struct {
	*canvas
	scale   scale
	maxX    float64
	legends float64
}

func newChart(title, unit string, maxX, step float64, s scale) *chart {
	c := &chart{canvas: &canvas{height: bottom + 50}, scale: s, maxX: maxX}
	c.text(left, 22, "start", black, title)
	c.text((left+right)/2, bottom+40, "middle", black, unit)
	for height := range steps + 1 {
		y := float64(bottom - (bottom-top)*height/steps)
		c.box(left, y, right-left, 1, pale)
		c.text(left-6, y+4, "end", black, s.label(height))
	}
	for x := 0.0; x <= maxX; x += step {
		c.text(c.place(point{x, 1}).x, bottom+20, "middle", black, fmt.Sprint(x))
	}
	return c
}

func (c *chart) place(p point) point {
	return point{left + (right-left)*p.x/c.maxX, bottom - (bottom-top)*c.scale.height(p.y)/steps}
}

func (c *chart) series(name, colour string, points []point) {
	var path []string
	for _, p := range points {
		p = c.place(p)
		path = append(path, fmt.Sprintf("%.1f,%.1f", p.x, p.y))
	}
	fmt.Fprintf(&c.body, `<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`+"\n", strings.Join(path, " "), colour)
	c.text(left+240*c.legends, 44, "start", colour, name)
	c.legends++
}

func (c *chart) mark(p point, label string) {
	p = c.place(p)
	c.box(p.x-3, p.y-3, 6, 6, red)
	c.text(p.x, p.y+18, "middle", red, label)
}
