// Operates the page in Chromium, as a reader does.

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, chromium, type Page } from "playwright-core";

export const PHONE = { viewport: { width: 360, height: 720 }, deviceScaleFactor: 2, isMobile: true, hasTouch: true };

export function launchChromium(): Promise<Browser> {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find(existsSync);
  if (!executablePath) throw new Error("chromium is not on PATH; set CHROMIUM to the browser's executable");
  return chromium.launch({ executablePath });
}

export async function searchTitles(page: Page, term: string): Promise<void> {
  await page.getByLabel("Search by title").fill(term);
  await page.keyboard.press("Enter");
  await waitForOutcome(page);
}

export async function openKey(page: Page, key: string): Promise<void> {
  if (await page.locator("#guide").isVisible()) await page.getByRole("button", { name: "Back to search" }).click();
  await page.locator("#search-view").waitFor();
  const input = page.getByLabel("Key", { exact: true });
  if (!(await input.isVisible())) await page.getByText("Open a guide by its key").click();
  await input.fill(key);
  await page.keyboard.press("Enter");
  await waitForOutcome(page);
}

export async function waitForOutcome(page: Page): Promise<void> {
  await page.getByText("privately…").waitFor({ state: "hidden", timeout: 60_000 });
}
