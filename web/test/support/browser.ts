// Launches the system's Chromium or Firefox.

import { existsSync } from "node:fs";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { fileURLToPath } from "node:url";
import { type Browser, launch } from "puppeteer-core";

export const BROWSER_NAMES = ["chromium", "firefox"] as const;
export type BrowserName = (typeof BROWSER_NAMES)[number];

export interface BrowserSettings {
  /** As in `Accept-Language`. */
  languages?: string;
  /** The reader's setting that blocks all cookies and site data. */
  blocksStorage?: boolean;
  acceptsTestCertificate?: boolean;
  /** Makes Chromium trust the certificate with this key. It caches nothing from one that it merely accepts. */
  trustedKeyHash?: string;
}

function findExecutable(name: BrowserName): string {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const candidates = directories.flatMap((directory) => [join(directory, name), join(directory, `${name}-esr`)]);
  const path = process.env[name.toUpperCase()] ?? candidates.find(existsSync);
  if (!path) throw new Error(`${name} is not on PATH; set ${name.toUpperCase()} to the browser's executable`);
  return path;
}

export async function launchBrowser(name: BrowserName, settings: BrowserSettings = {}): Promise<Browser> {
  const { languages = "en-US", blocksStorage = false, acceptsTestCertificate = false } = settings;
  const options = {
    executablePath: findExecutable(name),
    acceptInsecureCerts: acceptsTestCertificate,
    env: { ...process.env, FONTCONFIG_FILE: fileURLToPath(new URL("fonts.conf", import.meta.url)) },
    timeout: 120_000,
  };
  if (name === "firefox") {
    const storagePreferences = blocksStorage ? { "network.cookie.cookieBehavior": 2 } : {};
    const extraPrefsFirefox = { "intl.accept_languages": languages, ...storagePreferences };
    return launch({ ...options, browser: "firefox", extraPrefsFirefox });
  }
  const userDataDir = await mkdtemp(join(tmpdir(), "tpir-chromium-"));
  await mkdir(join(userDataDir, "Default"));
  const preferences = blocksStorage ? { profile: { default_content_setting_values: { cookies: 2 } } } : {};
  await writeFile(join(userDataDir, "Default/Preferences"), JSON.stringify(preferences));
  const args = [`--accept-lang=${languages}`, "--disable-component-update"];
  if (acceptsTestCertificate) args.push("--ignore-certificate-errors");
  if (settings.trustedKeyHash) args.push(`--ignore-certificate-errors-spki-list=${settings.trustedKeyHash}`);
  if (process.getuid?.() === 0) args.push("--no-sandbox");
  const browser = await launch({ ...options, userDataDir, args });
  browser.process()?.once("exit", () => void rm(userDataDir, { recursive: true, force: true, maxRetries: 5 }));
  return browser;
}
