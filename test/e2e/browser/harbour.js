// Something for the whiteboard's test to draw: a harbour, as strokes of [colour, width, points] on a sheet of 1600 by 1000.

const { PI, sin, cos, abs } = Math;

/** n + 1 points, as t goes from 0 to 1. */
const curve = (n, at) => Array.from({ length: n + 1 }, (_, i) => at(i / n));
const line = (...xy) => xy.flatMap((x, i) => (i % 2 ? [] : [[x, xy[i + 1]]]));
const bow = (x0, y0, x1, y1, x2, y2) =>
  curve(8, (t) => [
    (1 - t) ** 2 * x0 + 2 * t * (1 - t) * x1 + t ** 2 * x2,
    (1 - t) ** 2 * y0 + 2 * t * (1 - t) * y1 + t ** 2 * y2,
  ]);
const arc = (x, y, r, from, to, n = 8) =>
  curve(n, (t) => [x + r * cos(PI * (from + t * (to - from))), y + r * sin(PI * (from + t * (to - from)))]);
const wave = (x, y, n) => curve(8 * n, (t) => [x + 110 * n * t, y + 24 * abs(sin(PI * n * t))]);
const bird = (x, y, r) => [
  "Black",
  "Fine",
  [...arc(x - r * 0.8, y, r, 1.25, 1.8, 4), ...arc(x + r * 0.8, y, r, 1.2, 1.75, 4)],
];

export const boat = [
  [
    "Black",
    "Medium",
    [...bow(410, 640, 450, 730, 510, 752), ...bow(820, 752, 900, 720, 945, 622), ...bow(945, 622, 680, 660, 410, 640)],
  ],
  ["Black", "Medium", line(668, 645, 672, 130)],
  ["Blue", "Medium", [...bow(645, 210, 570, 450, 440, 596), ...line(644, 602, 645, 210)]],
  ["Red", "Medium", [...bow(698, 225, 880, 380, 900, 582), ...bow(900, 582, 790, 570, 696, 600), [698, 225]]],
  ["Yellow", "Medium", line(678, 134, 760, 158, 678, 184)],
  ...[580, 670, 760].map((x) => ["Blue", "Broad", [[x, 700]]]),
];

export const lighthouse = [
  ["Red", "Broad", line(1258, 620, 1376, 585)],
  ["Red", "Broad", line(1272, 490, 1364, 460)],
  ["Black", "Medium", line(1228, 700, 1268, 372, 1362, 372, 1402, 700)],
  ["Yellow", "Broad", line(1315, 318, 1315, 340)],
  ["Black", "Medium", line(1248, 372, 1382, 372, 1350, 372, 1350, 290, 1280, 290, 1280, 372)],
  ["Red", "Medium", line(1260, 288, 1315, 226, 1370, 288, 1260, 288)],
  ["Green", "Broad", [...bow(1130, 765, 1200, 700, 1320, 706), ...bow(1320, 706, 1450, 704, 1520, 765)]],
];

export const sea = [
  ["Blue", "Medium", wave(100, 768, 9)],
  ["Sky", "Medium", wave(270, 846, 3)],
  ["Sky", "Medium", wave(930, 846, 4)],
];

export const sun = [
  ["Yellow", "Broad", arc(240, 230, 62, 0, 2, 24)],
  ...curve(8, (t) => t * 2 * PI * (8 / 9)).map((a) => [
    "Yellow",
    "Medium",
    [105, 145].map((r) => [240 + r * cos(a), 230 + r * sin(a)]),
  ]),
];

export const beams = [-1, 1].flatMap((side) =>
  [-1, 0, 1].map((up) => ["Yellow", "Medium", line(1315 + side * 85, 326 + up * 20, 1315 + side * 175, 326 + up * 52)]),
);

export const birds = [bird(930, 200, 40), bird(1050, 140, 30), bird(250, 540, 32)];
