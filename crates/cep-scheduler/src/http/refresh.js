// Replaces the page's content periodically, plots the throughput, and marks a stale page.
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 4000;
const PLOT_DURATION_MS = 600000;

let samples = [];
let updatedAt = new Date();

function recordRate(page) {
  const rate = page.querySelector("#plot")?.dataset.bytesPerS;
  samples = samples.filter(([time]) => updatedAt - time < PLOT_DURATION_MS);
  if (rate !== undefined) samples.push([updatedAt, Number(rate)]);
}

function drawPlot() {
  if (samples.length === 0) return;
  const peakRate = Math.max(1, ...samples.map(([, rate]) => rate));
  const duration = Math.max(REFRESH_INTERVAL_MS, updatedAt - samples[0][0]);
  const points = samples.map(([time, rate]) => [(time - samples[0][0]) / duration, 1 - rate / peakRate]);
  document.querySelector("#plot polyline")?.setAttribute("points", points.join(" "));
  const peak = (peakRate / 1e6).toFixed(1);
  const caption = `Throughput in the last ${Math.round(duration / 1000)} s; peak ${peak} MB/s`;
  document.querySelector("#plot figcaption")?.replaceChildren(caption);
}

function showUpdateTime(text) {
  document.querySelector("#updated").textContent = `${text} ${updatedAt.toLocaleTimeString()}`;
}

async function refreshPage() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    // A proxy answers with a page of its own if the scheduler is down.
    if (!response.ok || !page.querySelector("#header[data-refresh]")) throw new Error("not a status page");
    const isStale = document.body.classList.contains("stale");
    if (getSelection().toString() === "" || isStale) {
      for (const section of page.querySelectorAll("[data-refresh]")) {
        document.getElementById(section.id).replaceChildren(...section.cloneNode(true).childNodes);
      }
      document.body.classList.remove("stale");
      updatedAt = new Date();
      recordRate(page);
      drawPlot();
      showUpdateTime("Updated at");
    } else {
      showUpdateTime("Paused while text is selected. Updated at");
    }
  } catch {
    document.body.classList.add("stale");
    document.querySelector("#role").textContent = "not answering";
    showUpdateTime("This scheduler does not answer. The page shows its state at");
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

document.querySelector("input[name=search]").value = new URLSearchParams(location.search).get("search");
recordRate(document);
showUpdateTime("Updated at");
setTimeout(refreshPage, REFRESH_INTERVAL_MS);
