import { callApi } from "./api.js";
import { TimeChart } from "./chart.js";
import {
  createElement,
  createFigures,
  createLink,
  createNote,
  createSection,
  createStatus,
  createTable,
  updateChildren,
} from "./dom.js";
import { formatDuration, formatEnum, formatNumber, formatSize } from "./format.js";
import { LiveView } from "./live-view.js";
import { createQueueTable, createRankingAlert } from "./queue-table.js";
import { RateTracker, estimateQuantileMs } from "./rates.js";

const RANKED_QUEUE_COUNT = 5;

/** A ranking asks every shard. */
const RANKING_INTERVAL_MS = 10_000;

/** From worst to best. */
const SEVERITY_BY_HEALTH = {
  WAITING: "error",
  BLOCKED: "error",
  UNDER_REPLICATED: "warning",
  UNRECOGNIZED: "warning",
  MOVING: "success",
  HEALTHY: "success",
};

export function createClusterPage() {
  const rateChart = new TimeChart(["Stored", "Committed", "Redelivered"]);
  const latencyChart = new TimeChart(["p50", "p99"]);
  const tracker = new RateTracker();
  let latenciesMs = [null, null];
  const metricsView = new LiveView(
    async () => {
      const { brokers, missing_brokers: missingBrokers = [] } = await callApi("GET", "cluster/metrics");
      const rates = tracker.computeRates(brokers.map((broker) => [broker.broker_id, broker.values]));
      rateChart.addSample(
        ["tiller.messages.stored", "tiller.messages.committed", "tiller.redeliveries"].map(
          (name) => rates[name] ?? null,
        ),
      );
      // At a low rate, most intervals have commits but none that was timed.
      if (rates["tiller.commit.latency"]) {
        latenciesMs = [0.5, 0.99].map((quantile) => estimateQuantileMs(rates, "tiller.commit.latency", quantile));
      }
      latencyChart.addSample(latenciesMs);
      return renderMissingBrokers(missingBrokers);
    },
    {
      renderUnavailable() {
        rateChart.addGap();
        latencyChart.addGap();
        return [];
      },
    },
  );
  const details = createElement("div", {});
  const statusView = new LiveView(
    async () => {
      const [health, ...tables] = renderStatus(await callApi("GET", "cluster"));
      updateChildren(details, tables);
      return [health];
    },
    {
      renderUnavailable(code) {
        details.replaceChildren();
        return [
          createSection(
            "Health",
            createFigures({ Status: createStatus("Unknown", "error") }),
            createNote(
              code === "PERMISSION_DENIED"
                ? "This page needs a token with the read right on the whole cluster."
                : "If the controller or this broker is down, `tiller cluster status` shows each broker's own view.",
            ),
          ),
        ];
      },
    },
  );
  return [
    createElement("h1", {}, "Cluster"),
    statusView.element,
    metricsView.element,
    createElement(
      "div",
      { className: "columns charts" },
      createSection("Messages per second", rateChart.element),
      createSection(
        "Commit latency (ms)",
        latencyChart.element,
        createNote("Brokers time one commit in 61. At a low rate, the chart keeps the last measurement."),
      ),
    ),
    createElement(
      "div",
      { className: "columns" },
      createRanking("Parked keys", "parked", "No key is parked.", ["Parked keys", "Ready"]),
      createRanking("Dead letters", "dead_letters", "No dead letter waits.", ["Ready", "Oldest message"]),
      createRanking("Deepest queues", "depth", "No queue has a ready message.", ["Ready", "Workers"]),
      createRanking("Oldest messages", "age", "No queue has a message that is due.", ["Oldest message", "Workers"]),
    ),
    details,
  ];
}

function createRanking(title, sort, emptyText, headings) {
  const view = new LiveView(
    async () => {
      const ranking = await callApi("GET", "queue-ranking", { sort, limit: RANKED_QUEUE_COUNT });
      return [createRankingAlert(ranking), createQueueTable(ranking.queues, emptyText, headings)];
    },
    { intervalMs: RANKING_INTERVAL_MS },
  );
  return createSection(title, view.element, createLink("Show all", { page: "queues", sort }));
}

/** Unlike the status, this needs no controller. */
function renderMissingBrokers(brokers) {
  const names = brokers.map((broker) => `broker ${broker.broker_id} (${broker.address})`);
  return names.length ? [createElement("p", {}, createStatus(`No metrics from ${names.join(", ")}`, "warning"))] : [];
}

function renderStatus(cluster) {
  const upCount = cluster.brokers.filter((broker) => broker.up).length;
  return [
    createSection(
      "Health",
      createFigures({
        Status: renderClusterHealth(cluster, upCount),
        "Brokers up": `${upCount} of ${cluster.brokers.length}`,
        Queues: formatNumber(cluster.queue_count),
        Shards: formatNumber(cluster.shard_count),
        "Replicas per shard": cluster.replica_count,
        "Feature level": cluster.feature_level,
        Controller: `Broker ${cluster.controller_leader_id}`,
      }),
    ),
    createSection(
      "Brokers",
      createTable(cluster.brokers, "No brokers.", {
        ID: (broker) => broker.broker_id,
        Address: (broker) => broker.address,
        Zone: (broker) => broker.zone || "–",
        Release: (broker) =>
          broker.release || (broker.max_protocol_version ? `Protocol ${broker.max_protocol_version}` : "–"),
        Status: renderBrokerStatus,
        Replicas: (broker) => broker.replica_count,
        Leaders: (broker) => broker.leader_count,
        "Operations/s as leader": (broker) => formatNumber(broker.leader_operations_per_second),
        Stored: (broker) => formatSize(broker.stored_bytes),
        Fault: (broker) => broker.fault || "–",
      }),
    ),
    createSection(
      "Shards that need attention",
      createTable(cluster.shards, "Every shard is healthy.", {
        Shard: (shard) => shard.shard_id,
        Health: (shard) => renderShardHealth(shard.health),
        Replicas: (shard) => shard.replica_ids.join(", "),
        Leader: (shard) => shard.leader_id || "none",
        Reason: (shard) => shard.reason,
      }),
    ),
  ];
}

function renderShardHealth(health) {
  return createStatus(formatEnum(health), SEVERITY_BY_HEALTH[health] ?? "warning");
}

function renderClusterHealth(cluster, upCount) {
  const worstHealth =
    Object.keys(SEVERITY_BY_HEALTH).find((health) => cluster.shards.some((shard) => shard.health === health)) ??
    "HEALTHY";
  if (upCount < cluster.brokers.length && SEVERITY_BY_HEALTH[worstHealth] === "success") {
    return createStatus("Broker down", "warning");
  }
  if (cluster.brokers.some((broker) => broker.fault) && SEVERITY_BY_HEALTH[worstHealth] === "success") {
    return createStatus("Broker degraded", "warning");
  }
  return renderShardHealth(worstHealth);
}

function renderBrokerStatus(broker) {
  if (!broker.up) {
    return createStatus(`Down for ${formatDuration(broker.heartbeat_age_ms)}`, "error");
  }
  if (broker.draining) {
    return createStatus("Draining", "warning");
  }
  return broker.fault ? createStatus("Degraded", "warning") : createStatus("Up", "success");
}
