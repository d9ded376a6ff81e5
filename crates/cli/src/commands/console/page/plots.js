// The live plots. Each series is named after a field of the sampler's points.

import { bytes, clock, count, element, latency } from "./format.js";

const PLOTS = [
  {
    title: "Commits a second",
    format: count,
    series: { commits_committed: "committed", commits_conflict: "conflicts", commits_failed: "other failures" },
    colors: ["--blue", "--amber", "--red"],
  },
  {
    title: "Commit latency",
    format: latency,
    series: { commit_p50: "p50", commit_p99: "p99", read_version_p99: "version p99" },
    colors: ["--blue", "--violet", "--teal"],
  },
  {
    title: "Reads a second",
    format: count,
    series: { reads: "gets and scans", transactions_started: "transactions begun" },
    colors: ["--blue", "--teal"],
  },
  {
    title: "Written a second",
    format: bytes,
    series: { committed_bytes: "before copies" },
    colors: ["--blue"],
  },
];
const HEIGHT = 140;
/** In these steps, the times on the axis are round. */
const TIME_STEPS = [15, 30, 60, 120, 300, 600];

const STEPS = Array.from({ length: 16 }, (_, power) => [1, 2, 5].map((digit) => Number(`${digit}e${power - 6}`))).flat();
const BYTE_STEPS = Array.from({ length: 40 }, (_, power) => 2 ** power);

const color = (name) => getComputedStyle(document.documentElement).getPropertyValue(name);

function valueOf(point, name) {
  if (name !== "commits_failed") return point[name] ?? null;
  return point.commits_refused == null ? null : point.commits_refused + point.commits_too_old + point.commits_unknown;
}

class Plot {
  constructor(parent, { title, format, series, colors }) {
    Object.assign(this, { format, names: Object.keys(series), recoveries: [] });
    this.figures = this.names.map(() => element("b"));
    const legend = Object.values(series).map((label, i) => {
      const swatch = element("i");
      swatch.style.background = `var(${colors[i]})`;
      return element("div", this.figures[i], element("span", swatch, label));
    });
    const area = element("div.plot");
    parent.append(element("section", element("h2", title), element("div.legend", legend), area));

    const axis = { stroke: () => color("--muted"), font: "11px system-ui, sans-serif", ticks: { show: false } };
    const grid = { stroke: () => color("--line"), width: 1 };
    const line = (name, i) => ({
      stroke: () => color(name),
      fill: i === 0 ? () => `${color(name)}1c` : undefined,
      width: 1.75,
      points: { show: false },
    });
    const options = {
      width: area.clientWidth,
      height: HEIGHT,
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
      scales: { x: { auto: false }, y: { range: (_, least, most) => [0, most ? most * 1.15 : format === latency ? 0.001 : 1] } },
      axes: [
        { ...axis, grid: { show: false }, size: 24, space: 64, incrs: TIME_STEPS, values: (_, times) => times.map(clock) },
        { ...axis, grid, size: 56, space: 26, incrs: format === bytes ? BYTE_STEPS : STEPS, values: (_, values) => values.map(format) },
      ],
      series: [{}, ...colors.map(line)],
      hooks: { setCursor: [() => this.showFigures()], draw: [() => this.markRecoveries()] },
    };
    this.plot = new uPlot(options, [[], ...colors.map(() => [])], area);
    new ResizeObserver(() => this.plot.setSize({ width: area.clientWidth, height: HEIGHT })).observe(area);
  }

  show(points, recoveries, from, to) {
    this.recoveries = recoveries.filter(({ time }) => time > from);
    const columns = this.names.map((name) => points.map((point) => valueOf(point, name)));
    this.plot.setData([points.map((point) => point.time), ...columns], false);
    this.plot.setScale("x", { min: from, max: to });
    this.showFigures();
  }

  /** Those under the cursor, or else the newest. */
  showFigures() {
    if (!this.plot) return;
    const { data, cursor } = this.plot;
    const index = cursor.idx ?? data[0].length - 1;
    this.figures.forEach((figure, i) => (figure.textContent = this.format(data[i + 1][index])));
  }

  markRecoveries() {
    if (!this.plot) return;
    const { ctx, bbox } = this.plot;
    ctx.save();
    ctx.strokeStyle = color("--red");
    ctx.lineWidth = devicePixelRatio;
    ctx.setLineDash([3, 4]);
    ctx.beginPath();
    for (const { time } of this.recoveries) {
      const x = Math.round(this.plot.valToPos(time, "x", true));
      ctx.moveTo(x, bbox.top);
      ctx.lineTo(x, bbox.top + bbox.height);
    }
    ctx.stroke();
    ctx.restore();
  }
}

/** Returns the function that redraws them, with the points between two Unix times. */
export function createPlots(parent) {
  const plots = PLOTS.map((description) => new Plot(parent, description));
  return (points, recoveries, from, to) => {
    const shown = points.filter((point) => point.time >= from - 1);
    plots.forEach((plot) => plot.show(shown, recoveries, from, to));
  };
}
