import uPlot from "./lib/uplot.js";
import { createElement } from "./dom.js";
import { formatNumber } from "./format.js";

const HEIGHT_PX = 190;
const MIN_WINDOW_S = 60;
const MAX_SAMPLE_COUNT = 450;
const SERIES_COLORS = ["#2f6fed", "#16a06a", "#e0662b"];
const AXIS_STYLE = { stroke: "#7d8796", grid: { stroke: "#7d879630", width: 1 }, ticks: { show: false } };

/** A line chart of the samples taken since the page was opened. Its legend shows the latest. */
export class TimeChart {
  element = createElement("div", {});
  #columns;
  #plot;

  constructor(labels) {
    this.#columns = [[], ...labels.map(() => [])];
    const series = labels.map((label, index) => ({
      label,
      stroke: SERIES_COLORS[index],
      width: 2,
      value: createLegendFormatter(formatNumber),
    }));
    const formatTime = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB");
    this.#plot = new uPlot(
      {
        width: 400,
        height: HEIGHT_PX,
        series: [{ value: createLegendFormatter(formatTime) }, ...series],
        axes: [
          { ...AXIS_STYLE, space: 90, size: 28, values: (plot, ticks) => ticks.map(formatTime) },
          { ...AXIS_STYLE, size: 64 },
        ],
        cursor: { drag: { x: false }, y: false },
        scales: {
          x: { range: () => computeTimeRange(this.#columns[0]) },
          y: { range: (plot, min, max) => [0, Math.max(1, max * 1.1)] },
        },
      },
      this.#columns,
      this.element,
    );
    new ResizeObserver(() => this.#plot.setSize({ width: this.element.clientWidth, height: HEIGHT_PX })).observe(
      this.element,
    );
  }

  /** Adds one value per series. Null leaves a gap. */
  addSample(values) {
    this.#columns = [Date.now() / 1000, ...values].map((value, index) =>
      [...this.#columns[index], value].slice(-MAX_SAMPLE_COUNT),
    );
    this.#plot.setData(this.#columns);
  }

  /** Records that the current values are unknown. */
  addGap() {
    this.addSample(this.#columns.slice(1).map(() => null));
  }
}

function computeTimeRange(timesS) {
  const endS = timesS.at(-1) ?? Date.now() / 1000;
  return [Math.min(timesS[0] ?? endS, endS - MIN_WINDOW_S), endS];
}

function createLegendFormatter(formatValue) {
  return (plot, hoveredValue, seriesIndex, hoveredIndex) => {
    const value = hoveredIndex == null ? plot.data[seriesIndex].at(-1) : hoveredValue;
    return value == null ? "–" : formatValue(value);
  };
}
