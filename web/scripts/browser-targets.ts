export const BROWSER_TARGETS: string[] = ["chrome103", "firefox100", "safari16"];
