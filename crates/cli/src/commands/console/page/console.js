// Polls the server for the state, and redraws the page from it.

import { element } from "./format.js";
import * as panels from "./panels.js";
import { createPlots } from "./plots.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 5000;
const HISTORY_SECONDS = 900;
/** These need some node's answer. */
const CLUSTER_PANELS = ["machines", "commit", "hot", "conflicts", "data", "backup", "snapshots", "clients", "transactions"];

const byId = (id) => document.getElementById(id);
const showPlots = createPlots(byId("plots"));
// The operator's token comes in the link's fragment, which browsers send to no server.
const headers = () => (location.hash ? { Authorization: `Bearer ${location.hash.slice(1)}` } : {});

let state = { recoveries: [], time: Date.now() / 1000 };
let points = [];
let spanSeconds = 60;

function fill(id, content) {
  const [place, fresh] = [byId(id), element("div", content)];
  // Left alone while the reader is selecting a key or a command in it.
  const selection = getSelection();
  if (!selection.isCollapsed && place.contains(selection.anchorNode) && id !== "verdict") return;
  if (place.innerHTML !== fresh.innerHTML) place.replaceChildren(...fresh.childNodes);
}

function draw() {
  const { cluster } = state;
  const { level, title } = panels.judge(state);
  document.title = `${title} · Ledgerline`;
  document.body.className = level;
  fill("identity", cluster ? `${panels.nodesUp(cluster.nodes)} · generation ${cluster.generation}` : "");
  fill("verdict", panels.verdict(state));
  fill("recoveries", panels.recoveries(state));
  for (const id of CLUSTER_PANELS) fill(id, cluster ? panels[id](state) : element("p.muted", "Not known."));
  showPlots(points, state.recoveries, state.time - spanSeconds, state.time);
}

async function poll() {
  try {
    const after = points.at(-1)?.time ?? 0;
    const response = await fetch(`state?after=${after}`, { headers: headers(), signal: AbortSignal.timeout(TIMEOUT_MS) });
    state = await response.json();
    points = [...points, ...state.points].filter((point) => point.time > state.time - HISTORY_SECONDS);
  } catch {
    state.lostSince = state.time;
  }
  setTimeout(poll, POLL_MS);
  draw();
}

byId("spans").addEventListener("click", ({ target }) => {
  if (!target.dataset.seconds) return;
  spanSeconds = Number(target.dataset.seconds);
  for (const button of byId("spans").children) button.ariaPressed = button === target;
  draw();
});

poll();
