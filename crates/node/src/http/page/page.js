// Draws /status and /history once a second. Peers choose some of the text that is shown, so
// everything reaches the document as text, never as markup.

const LIMITS = { link: "The link", cap: "--download-rate", peers: "The peers", disk: "The disk", cpu: "The CPU" };

const byId = (id) => document.getElementById(id);
const show = (id, ...children) => byId(id).replaceChildren(...children);

function element(tag, attributes, ...children) {
  const made = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

const MEANINGS = {
  "Roots held": "How many recent blocks this node can answer reads at",
  Pivots: "How many different state roots the download was verified against",
  Healed: "Data fetched to bring what was downloaded earlier up to one root",
  "Lies caught": "False or malformed messages from peers. None is ever stored",
};

const count = (number) => number?.toLocaleString("en") ?? "–";
// Rounded down, so that nothing is 100% before it is done.
const percent = (share, digits = 0) =>
  `${(Math.floor(share * 10 ** (digits + 2)) / 10 ** digits).toFixed(digits)}%`;
const bar = (share, style = "") =>
  element("div", { class: "bar", style }, element("i", { style: `width: ${share * 100}%` }));

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  const amount = bytes / 1000 ** power;
  return `${amount.toFixed(power && amount < 100 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function time(seconds) {
  const s = Math.ceil(seconds);
  const pair = (large, unit, small, part) =>
    `${Math.floor(large)}${unit} ${String(Math.floor(small)).padStart(2, "0")}${part}`;
  if (s < 60) return `${s}s`;
  if (s < 3600) return pair(s / 60, "m", s % 60, "s");
  return s < 86400 ? pair(s / 3600, "h", (s / 60) % 60, "m") : pair(s / 86400, "d", (s / 3600) % 24, "h");
}

function showState(state, notices) {
  document.body.dataset.state = state;
  show("state", state);
  show("notices", ...notices.map((notice) => element("p", {}, notice)));
}

function showHeadline(status) {
  const synced = status.state === "synced";
  const isWhole = status.phase === "follow" && status.number !== null;
  const figure = synced ? "Synced" : isWhole ? "Not synced" : percent(status.progress, 1);
  const times = status.seconds_left_range ?? [status.seconds_left];
  const left = status.seconds_left === null ? "no estimate" : `${times.map((seconds) => time(seconds)).join(" to ")} left`;
  showState(status.advice ? "stuck" : status.state, [status.advice ?? [], status.warnings].flat());
  document.title = `${figure} · Larkspur`;
  show("identity", `network ${status.network} · ${status.version.split("/").at(-1)}`);
  show("figure", figure);
  show("left", synced ? `block ${count(status.number)}` : left);
  show("reason", status.reason);
  byId("progress").style.width = `${status.progress * 100}%`;
  show("root", status.root ? `root ${status.root}` : "");
  show("enode", status.enode);

  const whole = status.remaining_bytes ? ` of ${size(status.stored_bytes + status.remaining_bytes)}` : "";
  const facts = synced
    ? { "Roots held": count(status.number - status.unbroken_from + 1), Served: size(status.served_bytes), Running: time(status.uptime_seconds) }
    : { Stored: status.stored_bytes === null ? "–" : size(status.stored_bytes) + whole, Accounts: count(status.verified_accounts), Slots: count(status.verified_slots), Rate: `${size(status.rate)}/s`, "Limited by": LIMITS[status.limit] ?? "–" };
  if (status.from_joiners_bytes || status.to_joiners_bytes) {
    Object.assign(facts, { "From joiners": size(status.from_joiners_bytes), "To joiners": size(status.to_joiners_bytes) });
  }
  Object.assign(facts, { Pivots: count(status.pivots), Healed: size(status.heal_bytes), "Lies caught": count(status.lies) });
  show("facts", ...Object.entries(facts).map(([name, value]) =>
    element("div", { title: MEANINGS[name] ?? "" }, element("dt", {}, name), element("dd", {}, value))));
}

// Old pivots are blue and new ones pink, through the larkspur's violet. Green is for what is healed.
const shade = (age) => `oklch(${0.72 - 0.16 * Math.sin(age * Math.PI)} 0.18 ${225 + 130 * age})`;

function showMap(status) {
  const pivots = [...new Set(status.map.map((cell) => cell.pivot))].filter((p) => p !== null).sort((a, b) => a - b);
  const healed = { download: 0, heal: status.heal_share, follow: 1 }[status.phase];
  const tint = (pivot) => (pivot === null ? "var(--soft)" : shade(pivots.indexOf(pivot) / Math.max(1, pivots.length - 1)));
  show("map", ...Array.from({ length: 256 }, (_, index) => {
    const { done, pivot } = status.map[index] ?? { done: 0, pivot: null };
    const whole = index < Math.floor(healed * 256);
    const keys = `0x${index.toString(16).padStart(2, "0")}…`;
    return element("i", {
      style: whole ? "--tint: var(--good); --done: 100%" : `--tint: ${tint(pivot)}; --done: ${done * 100}%`,
      title: whole ? `${keys} complete` : `${keys} ${percent(done)}${pivot === null ? "" : `, pivot ${pivot}`}`,
    });
  }));

  const key = (background, text, kind = "") =>
    element("span", {}, element("i", { class: kind, style: `background: ${background}` }), text);
  const keys = [];
  if (pivots.length && healed < 1) {
    const range = pivots.length > 1 ? `pivots ${count(pivots[0])} to ${count(pivots.at(-1))}` : `pivot ${count(pivots[0])}`;
    keys.push(key(`linear-gradient(to right, ${[pivots[0], ...pivots].map(tint)})`, range, "ramp"));
  }
  if (healed < 1 && status.map.some((cell) => cell.done && cell.pivot === null)) keys.push(key("var(--soft)", "before the restart"));
  show("legend", ...keys, key("var(--good)", "complete at one root"), key("var(--empty)", "to come"));
}

function showTrees(status) {
  const row = (name, drawn, note) => [element("span", {}, name), drawn, element("small", {}, note)];
  const rows = status.giants.slice(0, 5).map(({ account, done, bytes }) =>
    row(`Storage ${account.slice(0, 8)}…`, bar(done), `${percent(done)} of ${size(bytes)}`));
  if (status.phase === "heal") {
    const trend = { true: ", gaining", false: ", not gaining" }[status.heal_gaining] ?? "";
    rows.push(row(`Heal pass ${status.heal_passes}`, bar(status.heal_share, "--tint: var(--good)"),
      `${count(status.heal_pending)} nodes pending${trend}`));
  }
  show("trees", ...rows.flat());
}

function showThroughput(points) {
  if (points.length < 2) return;
  // Each rate spans a few points, or the chart would show single replies.
  const reach = Math.max(2, Math.round(points.length / 60));
  const rates = (name) => points.map((point, index) => {
    const before = points[Math.max(0, index - reach)];
    return (point[name] - before[name]) / (point.seconds - before.seconds) || 0;
  });
  const series = Object.fromEntries(["verified", "healed", "served"].map((name) => [name, rates(name)]));
  const peak = Math.max(...Object.values(series).flat());
  const unit = 10 ** Math.floor(Math.log10(Math.max(peak, 1000)));
  const top = unit * [1, 1.5, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= peak);
  const first = points[0].seconds;
  const span = points.at(-1).seconds - first;
  for (const [name, values] of Object.entries(series)) {
    const line = values.map((rate, index) => `L${((points[index].seconds - first) / span) * 1000} ${300 - (rate / top) * 300}`);
    byId(name).setAttribute("d", values.some(Boolean) ? `M0 300${line.join("")}V300` : "");
  }
  const labels = (...texts) => texts.map((text) => element("span", {}, text));
  show("rates", ...labels(`${size(top)}/s`, `${size(top / 2)}/s`, "0"));
  show("times", ...labels(`${time(span)} ago`, `${time(span / 2)} ago`, "now"));
  show("peak", `peak ${size(peak)}/s`);
}

function showPeers({ peers, liars, held_up_by }) {
  const total = peers.reduce((sum, peer) => sum + peer.bytes, 0) || 1;
  const most = Math.max(1, ...peers.map((peer) => peer.bytes));
  const cell = (kind, ...children) => element("td", { class: kind }, ...children);
  show("peer-count", `${peers.length} connected`);
  const worst = liars.toSorted((a, b) => b.lies - a.lies).slice(0, 5).map((liar) =>
    element("span", { class: "pill liar", title: liar.id }, `${liar.addr} × ${count(liar.lies)}`));
  show("liars", ...(worst.length ? [element("small", {}, "Caught lying"), ...worst] : []));
  const stallers = held_up_by.slice(0, 5).map((peer) =>
    element("span", { class: "pill", title: peer.id }, `${peer.addr}, ${peer.seconds.toFixed(1)} s`));
  show("stallers", ...(stallers.length ? [element("small", {}, "Holding up work"), ...stallers] : []));
  show("peers", ...peers.toSorted((a, b) => b.bytes - a.bytes).map((peer) =>
    element("tr", { class: peer.reputation, title: peer.id },
      cell("", peer.addr),
      cell("roomy soft", peer.client),
      cell("roomy", element("span", { class: "pill" }, peer.reputation)),
      cell("number", `${size(peer.rate)}/s`),
      cell("share", element("div", {}, percent(peer.bytes / total, 1)), bar(peer.bytes / most)),
      cell("number roomy", peer.round_trip_ms === null ? "–" : `${Math.round(peer.round_trip_ms)} ms`),
      cell("number roomy", size(peer.bytes)),
      cell(peer.lies ? "number lied" : "number", peer.lies ? count(peer.lies) : "–"))));
}

async function refresh() {
  setTimeout(refresh, 1000);
  const load = async (path) => (await fetch(path, { signal: AbortSignal.timeout(3000) })).json();
  const loaded = await Promise.all([load("status"), load("history")]).catch(() => null);
  if (!loaded) return showState("unreachable", ["The node does not answer. This is what it last said."]);
  const [status, history] = loaded;
  for (const draw of [showHeadline, showMap, showTrees, showPeers]) draw(status);
  showThroughput(history);
}

refresh();
