// F750, promise L8.
//
// A link dials a trunk prefix without brackets, or joins short numbers if there are four or one has four digits. The
// control has one number without a prefix.

import { checkPhoneLinks } from "./phone_links.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(() =>
  checkPhoneLinks([
    [`Телефон: +7 ${IS_CONTROL ? "" : "8 "}800 200-01-22`, ["+78002000122"]],
    [`Téléphone: ${IS_CONTROL ? "" : "15-17-18-"}112`, ["15", "17", "18", "112"]],
    [`Telefon: ${IS_CONTROL ? "" : "112-"}1813`, ["112", "1813"]],
  ]),
);
