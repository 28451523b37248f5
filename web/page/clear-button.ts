// The part of "Clear screen" that works from the first paint. main.ts adds a listener that clears results and guides.

import { removeFragment } from "./shared-link.js";

/** The document may be only partly parsed. */
export function clearForms(): void {
  for (const form of document.forms) {
    form.reset();
    delete form.dataset.submittedText;
  }
  for (const details of document.querySelectorAll("details")) details.open = false;
  // A field's undo history outlasts a reset.
  for (const input of document.querySelectorAll("input")) input.replaceWith(input.cloneNode());
  for (const region of document.querySelectorAll("#status, #alert")) region.replaceChildren();
  for (const element of document.querySelectorAll<HTMLElement>("#progress, #retry")) element.hidden = true;
}

export function connectClearButton(): void {
  const clearInput = (): void => {
    clearForms();
    removeFragment();
  };
  addEventListener("pagehide", clearInput);
  addEventListener("click", (event) => {
    const [button, dialog] = [document.getElementById("clear"), document.querySelector("dialog[open]")];
    if (event.target === button) clearInput();
    // A modal dialog makes the button inert, but leaves it in view. A key's click has no position.
    else if (button && dialog && event.detail > 0 && containsPoint(button, event) && !containsPoint(dialog, event)) {
      button.click();
    }
  });
}

function containsPoint(element: Element, { clientX, clientY }: MouseEvent): boolean {
  const { left, right, top, bottom } = element.getBoundingClientRect();
  return clientX >= left && clientX <= right && clientY >= top && clientY <= bottom;
}
