// Promise L8; docs/browser.md: "A labelled phone number is linked only if its digits cannot include or omit others."
//
// Links dial a part of the number, the number with the opening hour, or a date or postal code that follows it.
// The control writes the same guides in other notations.

import { checkPhoneLinks } from "./phone_links.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

/** The guide, that of the control, and the numbers that a link may dial. */
const CASES = [
  ["Phone: 555. 123. 4567", "Phone: 555.123.4567", ["5551234567"]],
  ["Hotline: 1-800-273 (TALK)", "Hotline: 1-800-273-TALK", ["18002738255"]],
  ["Phone: 116 117 10 to midnight", "Phone: 116 117, 10 to midnight", ["116117"]],
  ["Phone: 555-123-4567, 90210-1234", "Phone: 555-123-4567, CA 90210-1234", ["5551234567"]],
  ["Tel: 03-1234567, 01.01.2027", "Tel: 03-1234567, since 01.01.2027", ["031234567"]],
];

await runCheck(() =>
  checkPhoneLinks(CASES.map(([value, controlValue, numbers]) => [IS_CONTROL ? controlValue : value, numbers])),
);
