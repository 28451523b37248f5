// A browser prints only the summary of a closed `details` element, so each is open while the document is printed.

/** Adding the listener again has no effect. */
export function preparePrinting(): void {
  addEventListener("beforeprint", openClosedDetails);
}

function openClosedDetails(): void {
  for (const root of document.querySelectorAll(".tpir-record")) {
    const elements = root.querySelectorAll<HTMLDetailsElement>("details:not([open])");
    const setOpen = (isOpen: boolean): void => {
      for (const element of elements) element.open = isOpen;
    };
    setOpen(true);
    // The browser's own event would make overflow.ts measure the revealed tables only after printing.
    root.dispatchEvent(new Event("toggle"));
    addEventListener("afterprint", () => setOpen(false), { once: true });
  }
}
