// Shows the page that the URL fragment names, or the token form.

import { getToken, isWellFormedToken, switchToken } from "./api.js";
import { createClusterPage } from "./cluster-page.js";
import { createAlert, createElement, createNote, createSection } from "./dom.js";
import { getPageState, setPageState } from "./pager.js";
import { createQueuePage } from "./queue-page.js";
import { createQueuesPage } from "./queues-page.js";
import { createTopicPage, createTopicsPage } from "./topic-pages.js";

const PAGE_FACTORIES = new Map([
  ["queues", createQueuesPage],
  ["queue", createQueuePage],
  ["topics", createTopicsPage],
  ["topic", createTopicPage],
]);
const main = document.querySelector("main");
const signOutButton = document.getElementById("sign-out");

function showPage() {
  const route = new URLSearchParams(location.hash.slice(1));
  const createPage = PAGE_FACTORIES.get(route.get("page")) ?? createClusterPage;
  main.replaceChildren(...createPage(route));
  document.title = `${main.querySelector("h1").textContent} · Tiller`;
  signOutButton.hidden = !getToken();
  // The browser keeps the position when only the fragment changes, which can put a button under the pointer.
  if (!getPageState("visited")) {
    setPageState("visited", true);
    scrollTo(0, 0);
  }
}

function showTokenForm() {
  if (document.getElementById("token")) {
    return;
  }
  const input = createElement("input", { id: "token", type: "password", required: true, ariaLabel: "Access token" });
  const alert = createAlert(getToken() ? "The token is unknown or revoked." : "");
  function onsubmit(event) {
    event.preventDefault();
    // Chat programs and documents add quotes and invisible characters, which no token has.
    const token = input.value.replace(/\p{Cf}|\p{Quotation_Mark}/gu, "").trim();
    if (isWellFormedToken(token)) {
      switchToken(token);
    } else {
      alert.textContent = "A token has only ASCII characters and no spaces. Copy it again.";
      input.value = "";
    }
  }
  main.replaceChildren(
    createSection(
      "Sign in",
      createNote("This cluster requires an access token. It is kept until you close this tab."),
      alert,
      createElement("form", { className: "toolbar", onsubmit }, input, createElement("button", {}, "Sign in")),
    ),
  );
  input.focus();
}

signOutButton.onclick = () => switchToken("");
addEventListener("hashchange", showPage);
addEventListener("unauthenticated", showTokenForm);
showPage();
