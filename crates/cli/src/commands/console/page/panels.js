// Each panel is a function from the state to its elements, and is named after its place in the page.

import { bytes, clock, count, duration, element, latency, percent, plural, prose } from "./format.js";

const ROLE_GROUPS = {
  sequencer: "pipeline", proxy: "pipeline", resolver: "pipeline", log: "log", storage: "storage",
};
const STEP_COLORS = ["--teal", "--violet", "--blue", "--amber", "--green", "--muted"];
const SATURATED = 0.9;
const LAG_WORTH_SHOWING = 0.5;

const note = (text) => element("p.muted", prose(text));
const sum = (items, of) => items.reduce((total, item) => total + (of(item) ?? 0), 0);

function groups(items, nameOf) {
  const grouped = new Map();
  for (const item of items) grouped.set(nameOf(item), [...(grouped.get(nameOf(item)) ?? []), item]);
  return [...grouped].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
}

function meter(share, kind = "blue") {
  const filled = element(`i.${kind}`);
  filled.style.width = percent(Math.min(1, share));
  return element("div.meter", filled);
}

/** A heading that begins with "#" is over numbers. */
function table(headings, rows) {
  const cell = (tag) => (content, i) => element(headings[i].startsWith("#") ? `${tag}.number` : tag, content);
  const head = element("tr", headings.map((heading) => heading.replace("#", "")).map(cell("th")));
  return element("table", head, rows.map((row) => element("tr", row.map(cell("td")))));
}

const facts = (pairs) => element("dl", pairs.flatMap(([name, value]) => [element("dt", name), element("dd", value)]));

/** The level, as a class of the page, with the words that go with it. */
export function judge({ cluster, error, lostSince }) {
  if (lostSince) {
    const detail = `What you see is from ${clock(lostSince)}. The cluster itself may be well.`;
    return { level: "unknown", title: "This console’s server does not answer", detail, steps: ["Open the console of another node, or run `ledgerline status`."] };
  }
  if (!cluster) {
    const steps = error ? ["Start a node that the cluster file names, or correct the file."] : [];
    return { level: error ? "bad" : "unknown", title: error ? "No node answers" : "Asking the cluster…", detail: error ?? "", steps };
  }
  const level = cluster.healthy ? "good" : cluster.available ? "warning" : "bad";
  const title = { good: "Healthy", warning: "Degraded", bad: "Unavailable" }[level];
  // The verdict is a line for a terminal, which opens with what the title says.
  const rest = cluster.verdict.replace(/^.*?(Healthy|DEGRADED|UNAVAILABLE)[.,:]? (and )?/, "");
  return { level, title, detail: rest[0].toUpperCase() + rest.slice(1), steps: cluster.next_steps };
}

export function verdict(state) {
  const { title, detail, steps } = judge(state);
  const limit = state.cluster?.limited_by;
  const advice = steps.length ? element("ul", steps.map((step) => element("li", prose(step)))) : element("p", "Nothing.");
  return [
    element("div", element("h2", title), element("p", prose(detail)), limit && element("p", `Transactions are slowed by ${limit}.`)),
    element("div", element("h3", "What to do next"), advice),
  ];
}

/** A node that was drained and then stopped is not missing. */
const isRemoved = (node) => node.drained && !node.up;

export function nodesUp(nodes) {
  return `${nodes.filter((node) => node.up).length} of ${plural(nodes.filter((node) => !isRemoved(node)).length, "node")} up`;
}

/** What is wrong with a node, and how badly. */
function troubleOf(node) {
  if (node.drained) return ["good", "drained"];
  if (!node.up) return ["bad", node.down_seconds == null ? "no answer" : `down ${duration(node.down_seconds)}`];
  if (node.disk_error) return ["bad", "disk error"];
  if (node.problem) return ["warning", node.problem.replaceAll("_", " ")];
  if (node.rebuilding) return ["warning", "rebuilding"];
  if (node.excluded) return ["warning", "excluded"];
  if (node.storage?.lag_seconds > LAG_WORTH_SHOWING) return ["warning", `${latency(node.storage.lag_seconds)} behind`];
  return ["good", null];
}

/** `newest` is set while nodes differ in their releases: it is the protocol version of the latest. */
function nodeCard(node, newest) {
  const [level, trouble] = troubleOf(node);
  const title = element("div.row", element(`span.dot.${level}`), element("span.address", node.address), trouble && element(`span.tag.${level}`, trouble));
  if (newest && node.up) title.append(element(`span.tag.${node.protocol_versions.newest < newest ? "control" : "pipeline"}`, node.release));
  if (!node.up) return element("div.node", title);
  const roles = node.roles.map((role) => element(`span.tag.${ROLE_GROUPS[role] ?? "control"}`, role));
  const sizes = { data: node.storage?.bytes, memory: node.resident_bytes, "disk free": node.disk_free_bytes };
  return element(
    "div.node",
    title,
    element("div.row.roles", roles.length ? roles : element("span.muted", "no roles")),
    element("div.row", meter(node.busy, node.busy >= SATURATED ? "amber" : "blue"), element("span.muted", `${percent(node.busy)} busy`)),
    element("div.sizes", Object.entries(sizes).map(([name, size]) => element("div", bytes(size), element("div.muted", name)))),
  );
}

export function machines({ cluster }) {
  const up = cluster.nodes.filter((node) => node.up);
  const isMixed = up.some((node) => node.release !== up[0].release);
  const newest = isMixed && Math.max(...up.map((node) => node.protocol_versions.newest));
  const machineCard = ([name, nodes]) =>
    element(nodes.every((node) => !node.up && !node.drained) ? "div.machine.down" : "div.machine", element("h4", name), nodes.map((node) => nodeCard(node, newest)));
  const cards = (nodes) => element("div.cards", groups(nodes, (node) => node.machine ?? "unknown machine").map(machineCard));
  const zones = groups(cluster.nodes, (node) => node.zone ?? "");
  if (zones.length === 1 && !zones[0][0]) return cards(cluster.nodes);
  return element("div.zones", zones.map(([zone, nodes]) =>
    element("div.zone", element("h3", zone || "unknown zone", element("span.muted", nodesUp(nodes))), cards(nodes))));
}

export function commit({ cluster: { commit } }) {
  if (!commit.is_measured) return note("Not measured yet.");
  if (commit.seconds == null) return note("Nothing has been committed in the last few seconds.");
  const measured = commit.steps.filter((step) => step.seconds != null);
  // Steps are timed for each batch, and the whole for each commit. The rest is spent between them.
  const waiting = Math.max(0, commit.seconds - sum(measured, (step) => step.seconds));
  const steps = [...measured, { name: "other", what: "queues and the network", seconds: waiting }];
  const colored = (tag, i) => {
    const made = element(tag);
    made.style.background = `var(${STEP_COLORS[i % STEP_COLORS.length]})`;
    return made;
  };
  const bar = steps.map((step, i) => {
    const part = colored("i", i);
    part.style.flexGrow = step.seconds / commit.seconds;
    return part;
  });
  const rows = steps.map((step, i) => [[colored("i.swatch", i), step.name], element("span.muted", step.what), latency(step.seconds)]);
  return [
    element("p", element("b.figure", latency(commit.seconds)), element("span.muted", ` on average. One log’s sync takes ${latency(commit.log_sync_seconds)}.`)),
    element("div.stack", bar),
    element("div.headless", table(["", "", "#"], rows)),
  ];
}

function keyCell({ key, end, is_prefix }, index) {
  if (key == null) return element("span.muted", `hidden range ${index + 1}`);
  const text = is_prefix ? `${key}…` : end == null ? key : `${key} to ${end}`;
  return Object.assign(element("code.key", Object.assign(element("bdi", text), { dir: "ltr" })), { title: text });
}

const keysNote = ({ keys_shown }) => !keys_shown && note("Keys are shown only to an operator: run `ledgerline console`.");

export function hot(state) {
  const ranges = state.cluster.hot_prefixes;
  if (!ranges.length) return note("No range has much traffic.");
  const rows = ranges.map((range, i) => [keyCell(range, i), count(range.reads_per_second), count(range.writes_per_second)]);
  return [table(["Keys", "#Reads/s", "#Writes/s"], rows), keysNote(state)];
}

export function conflicts(state) {
  const ranges = state.cluster.conflicts.filter((range) => range.conflicts_per_second > 0);
  if (!ranges.length) return note("No range keeps causing conflicts.");
  const rows = ranges.map((range, i) => [keyCell(range, i), count(range.conflicts_per_second)]);
  return [table(["Keys", "#Conflicts/s"], rows), keysNote(state)];
}

export function data({ cluster }) {
  if (cluster.shards == null) return note("Not known until the cluster has a distributor.");
  const { shards, shards_moving: moving, copies_min: copies } = cluster;
  const level = copies >= 3 ? "good" : copies > 1 ? "warning" : "bad";
  return [
    facts([
      ["Stored, with copies", bytes(sum(cluster.nodes, (node) => node.storage?.bytes))],
      ["Fewest copies", element(`span.tag.${level}`, `${copies} of 3`)],
      ["Shards in place", `${(shards - moving).toLocaleString("en-US")} of ${shards.toLocaleString("en-US")}`],
      ["Moving", moving ? `${plural(moving, "shard")}, ${bytes(cluster.moved_bytes_per_second)}/s` : "nothing"],
    ]),
    meter(1 - moving / shards, moving ? "amber" : "green"),
  ];
}

export function backup({ cluster: { available, backup } }) {
  if (!available) return note("Not known while the cluster is unavailable.");
  if (!backup) return note("None is running. `ledgerline backup start` begins one.");
  return [
    facts([
      ["State", backup.behind ? element("span.tag.warning", "behind") : element("span.tag.good", "keeping up")],
      ["Restorable to", backup.lag_seconds == null ? "nothing yet" : `${duration(backup.lag_seconds)} ago`],
      ["Gaps", backup.gaps ? element("span.tag.bad", `${backup.gaps}`) : "none"],
    ]),
    backup.trouble && element("p.trouble", prose(backup.trouble)),
  ];
}

export function snapshots({ cluster }) {
  if (cluster.shards == null) return note("Not known until the cluster has a distributor.");
  if (!cluster.snapshots.length) return note("There are none. `ledgerline snapshot create` makes one.");
  const rows = cluster.snapshots.map((it) => [
    it.name ?? "(unnamed)",
    it.ended ?? (it.name ? `expires in ${duration(it.expires_in_seconds)}` : "kept while it is read"),
    `${it.version}`,
    duration(it.age_seconds),
    bytes(it.disk_bytes),
  ]);
  return table(["Name", "State", "#Version", "#Age", "#Disk held"], rows);
}

/** @param {{ cluster: Record<"tenants" | "clients", Record<string, any>[]> }} state */
export function clients({ cluster }) {
  const all = [...cluster.tenants.filter((it) => it.tenant), ...cluster.clients];
  if (!all.length) return note("No client is at work.");
  const rows = all.map((it) => [
    it.tenant ?? "(none)",
    it.host ?? "all",
    it.tag ?? "",
    count(it.reads_per_second),
    bytes(it.read_bytes_per_second),
    count(it.commits_per_second),
    bytes(it.written_bytes_per_second),
    count(it.conflicts_per_second),
    count(it.denials_per_second),
    count(it.waiting),
    it.stored_bytes === undefined ? "" : bytes(it.stored_bytes),
  ]);
  return table(["Tenant", "Host", "Tag", "#Reads/s", "#Read/s", "#Commits/s", "#Written/s", "#Conflicts/s", "#Denied/s", "#Waiting", "#Stored"], rows);
}

/** @param {{ cluster: { transactions: Record<string, any>[] } }} state */
export function transactions({ cluster }) {
  if (!cluster.transactions.length) return note("No client has told of any.");
  const rows = cluster.transactions.map((it) => [
    it.tenant ?? "(none)",
    it.tag ?? "(none)",
    ...[it.attempts, it.slow, it.too_old, it.conflicts, it.timed_out].map(count),
    latency(it.mean_seconds),
    it.spent_on,
  ]);
  return table(["Tenant", "Tag", "#Attempts", "#Slow", "#Too old", "#Conflicts", "#Timed out", "#Mean", "Spent on"], rows);
}

export function recoveries({ recoveries, time }) {
  if (!recoveries.length) return note("None that the present controller knows of.");
  const rows = recoveries.map((it) => [
    Object.assign(element("span.nowrap", `${duration(time - it.time)} ago`), { title: clock(it.time) }),
    it.reason,
    `${it.generation}`,
    latency(it.seal_seconds + it.copy_tail_seconds + it.swap_seconds),
  ]);
  return table(["When", "Cause", "#Generation", "#Took"], rows);
}
