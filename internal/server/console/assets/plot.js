import { createElement, formatDuration } from "./format.js";

/** @typedef {{name: string, values: number[]}} Series A value of NaN leaves a gap. */

const [width, height, left, right, top, bottom] = [380, 132, 46, 6, 8, 18];
const minSpanMilliseconds = 30_000;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 * @returns {SVGElement}
 */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/**
 * Returns the top of an axis that covers highest, and whose half is a round number too.
 * @param {number} highest
 * @returns {number}
 */
function roundUpAxis(highest) {
  const magnitude = 10 ** Math.floor(Math.log10(highest));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((step) => step * magnitude >= highest) ?? 10);
}

/**
 * Replaces the content of container by a line plot, with the newest values in its legend.
 * @param {HTMLElement} container
 * @param {number[]} times in milliseconds, parallel to the values of each series
 * @param {boolean[]} isPartial parallel to times. It marks the values that omit a node, whose lines are dashed
 * @param {Series[]} seriesList
 * @param {(value: number) => string} formatValue
 * @returns {void}
 */
export function renderPlot(container, times, isPartial, seriesList, formatValue) {
  const end = times.at(-1) ?? 0;
  const span = Math.max(end - (times[0] ?? end), minSpanMilliseconds);
  const axisTop = roundUpAxis(Math.max(0, ...seriesList.flatMap((series) => series.values).filter(Number.isFinite)) || 1);
  /** @type {(fraction: number) => number} */
  const getY = (fraction) => height - bottom - fraction * (height - top - bottom);
  const plot = createShape("svg", { class: "plot", viewBox: `0 0 ${width} ${height}`, "aria-hidden": "true" });
  for (const fraction of [0, 0.5, 1]) {
    const y = getY(fraction);
    plot.append(
      createShape("line", { x1: left, x2: width - right, y1: y, y2: y }),
      createShape("text", { x: left - 6, y: y + 3, "text-anchor": "end" }, formatValue(fraction * axisTop)),
    );
  }
  plot.append(
    createShape("text", { x: left, y: height - 4 }, `${formatDuration(span / 1000)} ago`),
    createShape("text", { x: width - right, y: height - 4, "text-anchor": "end" }, "now"),
  );
  const legend = createElement("div", "legend");
  for (const [index, { name, values }] of seriesList.entries()) {
    for (const isDashed of [false, true]) {
      const isDrawn = values.map((value, i) => Number.isFinite(value) && isPartial[i] === isDashed);
      const commands = values.map((value, i) => {
        const point = `${width - right - (end - times[i]) / span * (width - left - right)},${getY(value / axisTop)}`;
        if (!isDrawn[i]) return "";
        // The line of length 0 draws an isolated value as a dot.
        return isDrawn[i - 1] ? `L${point}` : `M${point}h0`;
      });
      plot.append(createShape("path", { class: `series-${index}`, d: commands.join(""), "stroke-dasharray": isDashed ? "1 4" : "none" }));
    }
    const newest = values.at(-1) ?? NaN;
    legend.append(createElement("span", `series-${index}`, `${name} `, createElement("b", "", Number.isFinite(newest) ? formatValue(newest) : "–")));
  }
  if (isPartial.at(-1)) legend.append(createElement("div", "note", "partial: nodes are missing"));
  container.replaceChildren(legend, plot);
}
