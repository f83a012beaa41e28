// Draws /overview.json once a second. Text from the cluster is only ever set as text, never as markup.

const LAGGING_MS = 500;
const SATURATED = 0.9;
const QUEUED = 0.25;
const HOT_PER_S = 5;
const MAX_FINDINGS = 6;
const MAX_DISKS = 4;
const MAX_WAITERS = 3;

const CHARTS = [
  { title: "Commits each second", series: [["commits", ""]] },
  { title: "Reads each second", series: [["reads", ""]] },
  { title: "Latency at p99, in ms", series: [["commit_p99_ms", "commit"], ["read_p99_ms", "read"]] },
  { title: "Retries each second", series: [["retries", ""]] },
];
const STAGES = [
  ["gateway", "Gateways"], ["checker", "Checkers"], ["journal", "Journals"],
  ["sequencer", "Sequencer"], ["router", "Routers"], ["storage", "Subscribers"],
];
const WAITS = [
  ["snapshot", "a snapshot"], ["lookup", "storage"], ["claim", "a row's lock"],
  ["check", "the checkers"], ["journal", "the journal"], ["receipt", "the receipt, journal included"],
];

const number = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const show = (value) => (value == null ? "–" : number.format(value));
const fill = (id, children) => document.getElementById(id).replaceChildren(...children);

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function drawing(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

function chart({ title, series }, moments) {
  const now = moments.at(-1)?.unix_seconds ?? 0;
  const span = Math.min(300, Math.max(60, now - (moments[0]?.unix_seconds ?? 0)));
  const highest = Math.max(0, ...series.flatMap(([field]) => moments.map((moment) => moment[field] ?? 0)));
  const lines = series.map(([field], index) => {
    const points = moments.map((moment, at) => {
      if (moment[field] == null || now - moment.unix_seconds > span) return "";
      const pen = at > 0 && moments[at - 1][field] != null && now - moment.unix_seconds < span ? "L" : "M";
      return `${pen}${span - (now - moment.unix_seconds)},${100 - (100 * moment[field]) / (highest || 1)}`;
    });
    return drawing("path", { class: `series-${index}`, d: points.join("").replace(/^L/, "M") });
  });
  const figures = series.map(([field, label], index) =>
    element("span", `series-${index}`, element("b", "", show(moments.at(-1)?.[field])), label));
  return element("div", "card",
    element("h2", "", title),
    element("div", "figures", ...figures),
    drawing("svg", { viewBox: `0 0 ${span} 100`, preserveAspectRatio: "none" }, ...lines),
    element("small", "axis", element("span", "", `last ${span} s`), element("span", "", `highest ${show(highest)}`)));
}

// The share of its threads' time that a process spends working.
const load = (process) => (process.rates.process_cpu_microseconds_total ?? 0) / 1e6 / (process.metrics.gateway_workers ?? 1);
const queueing = (process) => (process.rates.process_cpu_wait_microseconds_total ?? 0) / 1e6;
const name = (process) => `${process.role} n${process.node} on ${process.machine}`;

function condition(process) {
  if (process.state === "down" || process.state === "not answering") return "broken";
  return !process.ready || process.lag_ms > LAGGING_MS ? "slow" : "";
}

function cell(process) {
  const made = element("i", `cell ${condition(process)}`);
  made.classList.toggle("leader", process.leader);
  made.classList.toggle("draining", process.draining);
  made.style.setProperty("--load", `${Math.min(100, 100 * load(process))}%`);
  made.title = [
    `${name(process)}: ${process.state}${process.draining ? ", draining" : ""}`,
    `${show(100 * load(process))}% busy`,
    process.lag_ms != null && `${show(process.lag_ms)} ms behind`,
    process.ranges.length > 0 && `keeps ${process.ranges.join(", ")}`,
  ].filter(Boolean).join("\n");
  return made;
}

function journal([group, replicas]) {
  const leaderless = !replicas.some((replica) => replica.leader);
  return element("span", `group ${leaderless ? "broken" : ""}`, element("small", "", group), ...replicas.map(cell));
}

function stage([role, title], all) {
  const processes = all.filter((process) => process.role === role);
  const groups = [...Map.groupBy(processes, (process) => process.group ?? "")];
  groups.sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  const cells = role === "journal" ? groups.map(journal) : processes.map(cell);
  const notes = [`busiest ${Math.round(100 * Math.max(0, ...processes.map(load)))}%`];
  if (role === "storage") notes.push(`slowest ${show(Math.max(0, ...processes.map((it) => it.lag_ms ?? 0)))} ms behind`);
  return element("div", `stage ${role} ${role === "journal" || role === "storage" ? "many" : ""}`,
    element("h3", "", `${title} `, element("small", "", cells.length)),
    element("small", "", notes.join(", ")),
    element("div", "cells", ...cells));
}

// One bar for each stage, as wide as its share of the time.
function waits(means) {
  const bars = WAITS.filter(([stage]) => stage in means).map(([stage, label]) => {
    const bar = element("span", "", `${label} `, element("b", "", `${show(means[stage])} ms`));
    bar.style.flexGrow = 100 * means[stage];
    return bar;
  });
  return bars.length ? [element("small", "", "Mean wait for"), ...bars] : [];
}

// Why the cluster is slow, worst first.
function findings({ problems, starved, warnings: notices, processes }, { hottest_rows: [hottest] }) {
  const ready = processes.filter((process) => process.ready);
  const worst = (score, limit, say) => {
    const [first, ...others] = ready.filter((it) => score(it) > limit).sort((a, b) => score(b) - score(a));
    return first ? [`${name(first)} ${say(first)}${others.length ? ` (and ${others.length} more like it)` : ""}`] : [];
  };
  const warnings = [
    ...worst((it) => it.lag_ms ?? 0, LAGGING_MS, (it) => `is ${show(it.lag_ms)} ms behind`),
    ...worst(load, SATURATED, () => "has no processor time to spare"),
    ...worst(queueing, QUEUED, (it) => `waits for a processor ${Math.round(100 * Math.min(1, queueing(it)))}% of the time`),
    ...starved,
    ...notices,
  ];
  const turnedAway = ready.reduce((sum, it) => sum + (it.rates.gateway_admission_refusals_total ?? 0), 0);
  if (turnedAway > 0) warnings.unshift(`The cluster is overloaded: gateways turn away ${show(turnedAway)} transactions a second`);
  if (hottest?.contentions_per_s > HOT_PER_S) {
    const cause = hottest.no_delta ? `. Its update is no delta, because ${hottest.no_delta}` : "";
    warnings.unshift(`${hottest.row} is hot: transactions wait or lose on it ${show(hottest.contentions_per_s)} times a second${cause}`);
  }
  const all = [...problems.map((text) => element("li", "broken", text)), ...warnings.map((text) => element("li", "", text))];
  const more = all.splice(MAX_FINDINGS).length;
  return more ? [...all, element("li", "", `and ${more} more`)] : all;
}

// Each item has a bar, which is full at the weight `most`: by default, that of the first.
function ranking(items, nothing, columns, most) {
  if (items.length === 0) return [element("tr", "", element("td", "empty", nothing))];
  most ??= columns(items[0]).weight;
  return items.map(columns).map(({ label, weight, figures }) => {
    const first = Object.assign(element("td", "name", label), { title: label });
    first.style.setProperty("--share", `${(100 * weight) / most}%`);
    return element("tr", "", first, ...figures.map((figure) => element("td", "number", figure)));
  });
}

function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, count)) / 3));
  return `${show(count / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function totals(processes) {
  const sum = (of, metric) => processes.reduce((total, it) => total + (it[of][metric] ?? 0), 0);
  const copying = sum("metrics", "storage_ranges_copying");
  const copyRate = sum("rates", "storage_copied_bytes_total") + sum("rates", "storage_caught_up_bytes_total");
  return [
    ["Sessions", `${sum("metrics", "gateway_connections")}, with ${sum("metrics", "gateway_transactions_under_way")} transactions under way`],
    ["Data", `${bytes(sum("metrics", "storage_disk_bytes"))} in all replicas together`],
    ["Logs", `${bytes(sum("metrics", "raft_disk_bytes"))} in the journals and the sequencer`],
    ["Repairs", copying ? `${copying} replicas of ranges are being copied, at ${bytes(copyRate)}/s` : "No range is being copied"],
  ].map((cells) => element("tr", "", ...cells.map((text) => element("td", "", text))));
}

// One for each machine, the fullest first. The bar is the share that is used.
function disks(processes) {
  const measured = processes.filter((it) => it.metrics.storage_disk_total_bytes);
  const all = [...Map.groupBy(measured, (it) => it.machine)].map(([machine, [{ metrics }]]) =>
    ({ machine, free: metrics.storage_disk_free_bytes, used: 1 - metrics.storage_disk_free_bytes / metrics.storage_disk_total_bytes }));
  return ranking(all.sort((a, b) => b.used - a.used).slice(0, MAX_DISKS), "No storage process answers.", (it) =>
    ({ label: it.machine, weight: it.used, figures: [`${Math.round(100 * it.used)}% used`, `${bytes(it.free)} free`] }), 1);
}

const seconds = (milliseconds) => `${show(milliseconds / 1000)} s`;
const who = ({ pid, user, application }) => `${pid}, ${user}${application ? ` (${application})` : ""}`;

function listing(headings, rows, nothing) {
  if (rows.length === 0) return [element("tr", "", element("td", "empty", nothing))];
  const row = (tag, cells) => element("tr", "", ...cells.map((text) => element(tag, "", text)));
  return [row("th", headings), ...rows.map((cells) => row("td", cells))];
}

function blocking({ blockers }) {
  return listing(["Session", "is", "Its last statement", "It holds", "Waiting for it", "for", "in"], blockers.map((it) => [
    it.holder ? who(it.holder) : "Not known yet",
    it.behind ? `waiting for ${it.behind}` : it.holder ? `${it.holder.state} for ${seconds(it.holder.state_ms)}` : "",
    it.holder?.statement ?? "",
    it.lock,
    `${it.sessions}: ${it.pids.slice(0, MAX_WAITERS).join(", ")}${it.sessions > MAX_WAITERS ? ", …" : ""}`,
    seconds(it.longest_ms),
    it.statement,
  ]), "");
}

function running({ oldest }) {
  return listing(["Session", "Database", "Open for", "is", "Statement"], oldest.map((it) =>
    [who(it), it.database, seconds(it.transaction_ms), `${it.state} for ${seconds(it.state_ms)}`, it.statement]),
  "No transaction has been open for that long.");
}

function announce(text, isBad) {
  Object.assign(document.getElementById("verdict"), { textContent: text, className: isBad ? "broken" : "" });
}

function draw({ status, activity }) {
  for (const process of status.processes) process.rates = activity.rates[process.node] ?? {};
  const isBlocked = status.sessions.blockers.length > 0;
  announce(!status.healthy ? "Not healthy" : isBlocked ? "Sessions are blocked" : "Healthy", !status.healthy || isBlocked);
  document.getElementById("blockers").parentElement.hidden = !isBlocked;
  // Redrawing would take away the selection of a process id that is being copied.
  if (getSelection().isCollapsed) {
    fill("blockers", blocking(status.sessions));
    fill("running", running(status.sessions));
  }
  fill("size", [`${status.processes.length} processes`]);
  fill("findings", findings(status, activity));
  fill("charts", CHARTS.map((it) => chart(it, activity.moments)));
  // Redrawing would take away the tooltip that is being read.
  if (!document.querySelector("#pipeline .cell:hover")) fill("pipeline", STAGES.map((it) => stage(it, status.processes)));
  fill("waits", waits(activity.waits_ms));
  fill("totals", totals(status.processes));
  fill("disks", disks(status.processes));
  fill("rows", ranking(activity.hottest_rows, "Nothing is contended.", (it) =>
    ({ label: it.no_delta ? `${it.row}: no delta, because ${it.no_delta}` : it.row, weight: it.contentions_per_s, figures: [`${show(it.contentions_per_s)}/s`] })));
  fill("statements", ranking(activity.slowest_statements, "No statement has run lately.", (it) =>
    ({ label: it.text, weight: it.mean_ms, figures: [`${show(it.mean_ms)} ms`, `${show(it.calls_per_s)}/s`] })));
}

async function refresh() {
  const overview = fetch(new URL("/overview.json", location.origin), { signal: AbortSignal.timeout(5000) });
  await overview.then((response) => response.json()).then(draw, () => announce("This console cannot be reached", true))
    .finally(() => setTimeout(refresh, 1000));
}

await refresh();
