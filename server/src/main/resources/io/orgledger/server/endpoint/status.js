"use strict";

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 5000;

// The token stays in this variable: it is never in the URL, the DOM or the browser's storage.
let apiToken = "";
let previousSample = null;
let refreshTimer = 0;

const getElement = (id) => document.getElementById(id);

// All data enters the page through textContent, so an identifier cannot become markup.
function createElement(tag, text = "") {
  const element = document.createElement(tag);
  element.textContent = typeof text === "number" ? text.toLocaleString("en-US") : text;
  return element;
}

function renderTable(id, items, fields) {
  const body = getElement(id).tBodies[0];
  body.replaceChildren();
  for (const item of items) {
    body.insertRow().append(...fields.map((field) => createElement("td", item[field])));
  }
}

function computeWriteRate(savedWrites) {
  const previous = previousSample;
  previousSample = { savedWrites, timeMillis: performance.now() };
  if (previous === null || savedWrites < previous.savedWrites) {
    return "–";
  }
  const elapsedSeconds = (previousSample.timeMillis - previous.timeMillis) / 1000;
  return Math.round((savedWrites - previous.savedWrites) / elapsedSeconds);
}

function renderLoad(load) {
  const figures = {
    "Writes per second": computeWriteRate(load.saved_writes),
    "Held organizations": load.held_orgs,
    "Pending requests": load.pending_requests,
    "Saved writes": load.saved_writes,
    "Takeovers": load.takeovers,
    "Seals": load.seals,
    "Store failures": load.store_failures,
    "Store cost since start": "$" + load.store_cost_dollars.toFixed(4),
  };
  getElement("load").replaceChildren(...Object.entries(figures).map(([label, value]) => {
    const figure = createElement("div");
    figure.append(createElement("dt", label), createElement("dd", value));
    return figure;
  }));
}

function renderStatus(status) {
  const joinedCount = status.members.filter((member) => member.state === "joined").length;
  getElement("title").textContent = `Replica ${status.replica} is ${status.ready ? "ready" : "not ready"}`;
  getElement("updated").textContent = `Cluster ${status.cluster_id}, updated ${new Date().toLocaleTimeString()}`;
  getElement("members-title").textContent = `Members (${joinedCount} joined)`;
  renderLoad(status.load);
  renderTable("members", status.members, ["name", "state", "generation", "address", "log_id"]);
  renderTable("busiest", status.busiest_orgs, ["org", "request_count"]);
  renderTable("handoffs", status.handoffs, ["time", "org", "round", "cause", "previous_holder", "duration_ms"]);
}

function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = message === "";
  getElement("status").classList.toggle("stale", message !== "");
}

function showLogin(isRequired) {
  getElement("login").hidden = !isRequired;
  getElement("status").hidden = isRequired;
}

async function refreshStatus() {
  try {
    const response = await fetch("v1/status", {
      headers: apiToken === "" ? {} : { Authorization: "Bearer " + apiToken },
      cache: "no-store",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    if (response.status === 401) {
      showError(apiToken === "" ? "" : "The replica refused this token.");
      showLogin(true);
      return;
    }
    const body = await response.json();
    if (!response.ok) {
      throw new Error(body.detail);
    }
    renderStatus(body);
    showError("");
    showLogin(false);
  } catch (error) {
    showError("Cannot read the status: " + error.message);
  }
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshStatus, REFRESH_INTERVAL_MILLIS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  // A header holds bytes, and the replica compares them with the token in UTF-8.
  apiToken = String.fromCharCode(...new TextEncoder().encode(getElement("token").value.trim()));
  getElement("token").value = "";
  refreshStatus();
});

refreshStatus();
