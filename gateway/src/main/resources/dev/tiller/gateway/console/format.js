const DURATION_UNITS = { d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000, ms: 1 };
const SIZE_UNITS = { TiB: 2 ** 40, GiB: 2 ** 30, MiB: 2 ** 20, KiB: 2 ** 10, B: 1 };

export const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: 1 });
export const formatDuration = (milliseconds) => formatQuantity(milliseconds, DURATION_UNITS);
export const formatSize = (byteCount) => formatQuantity(byteCount, SIZE_UNITS);
export const formatEnum = (name) => name[0] + name.slice(1).toLowerCase().replaceAll("_", " ");

function formatQuantity(value, factorByUnit) {
  const [unit, factor] = Object.entries(factorByUnit).find(([, factor]) => factor <= Math.max(value, 1));
  return `${formatNumber(value / factor)}\u00a0${unit}`;
}
