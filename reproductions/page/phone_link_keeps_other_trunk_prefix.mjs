// F713, promise L8.
//
// A link dials the trunk prefix 8 after a country code, and joins short numbers that hyphens separate. The control has
// neither.

import { checkPhoneLinks } from "./phone_links.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const PREFIX = IS_CONTROL ? "" : "(8) ";

await runCheck(() =>
  checkPhoneLinks([
    [`Телефон: +7 ${PREFIX}495 123-45-67`, ["+74951234567"]],
    [`Tel. +370 ${PREFIX}37 326375`, ["+37037326375"]],
    [`Téléphone: ${IS_CONTROL ? "" : "15-18-"}112`, ["15", "18", "112"]],
  ]),
);
