// Joins the sheet to the board, and keeps the page's words true. The URL is ?board=NAME&via=DATACENTER.

import { Board } from "./board.js";
import { datacenters, move, socketURL } from "./cluster.js";
import { follow, hideCursor, painter, showCursor } from "./sheet.js";

const ui = Object.fromEntries([...document.querySelectorAll("[id]")].map((element) => [element.id, element]));
const { colour, width } = ui.tools.elements;
const query = new URLSearchParams(location.search);
const name = query.get("board")?.trim() || "lobby";

document.title = `${name} · Whiteboard`;
ui.name.value = name;
ui.via.append(...datacenters.map((dc) => new Option(dc, dc, false, dc === query.get("via"))));
for (const swatch of colour) swatch.style.color = swatch.value;
for (const nib of width) nib.style.setProperty("--size", `${3 + nib.value / 2}px`);

const paintSaved = painter(ui.saved);
const paintDrafts = painter(ui.drafts);
let moving = false;
let moveProblem = "";
let frame;

export const board = new Board(() => socketURL(name, ui.via.value), {
  change,
  cursor: (cursor) => showCursor(ui.sheet, cursor),
  left: hideCursor,
});

follow(ui.sheet, {
  draw: (points) => board.draw(colour.value, Number(width.value), points),
  point: (at) => board.point(colour.value, at),
});

ui.via.onchange = () => {
  history.replaceState(null, "", `?${new URLSearchParams({ board: name, via: ui.via.value })}`);
  moveProblem = "";
  board.connect();
  change();
};

ui.move.onclick = async () => {
  [moving, moveProblem] = [true, ""];
  change();
  try {
    await move(name, ui.via.value);
  } catch (error) {
    moveProblem = `The move failed: ${error.message}`;
    setTimeout(() => (moveProblem = ""), 8000);
  }
  moving = false;
};

addEventListener("beforeunload", (event) => board.drafts.length > 0 && event.preventDefault());
addEventListener("resize", change);
change();

function change() {
  cancelAnimationFrame(frame);
  frame = requestAnimationFrame(render);
}

function render() {
  paintSaved(board.marks);
  paintDrafts(board.drafts);

  const { state, drafts, problem } = board;
  const { home, host, people, trip } = board.whereabouts;
  const live = state === "live";
  const words = {
    connecting: "Connecting",
    loading: "Loading",
    live: "Live",
    waiting: `Waiting for ${home ?? "the board"}`,
    reconnecting: "Reconnecting",
  };
  document.body.className = problem ? "refused" : state;
  say(ui.state, words[state] + (drafts.length > 0 && !live ? " · your strokes are kept" : ""));
  say(ui.people, live && people > 1 ? `${people} here` : "");
  say(ui.trip, live && trip ? `${Math.ceil(trip)} ms` : "…");
  say(ui.home, home ?? "…");
  say(ui.move, moving ? "Moving…" : "Move it here");
  const hint =
    board.unreachable && !live ? `No answer through ${ui.via.value}. Try entering through another datacenter.` : "";
  say(ui.problem, problem || moveProblem || hint);
  ui.home.title = host ? `On ${host}` : "";
  ui.move.disabled = moving || !live || !home || home === ui.via.value;
  ui.entry.value = ui.via.value;
}

/** A screen reader repeats text that is set again. */
function say(element, text) {
  if (element.textContent !== text) element.textContent = text;
}
