// Promise L8: a phone link dials exactly the number, or there is no link.
//
// The closing asterisk of an italic label that ends with a space is dialled, and two short numbers are dialled as one.
// The control has the space outside the emphasis, and "or" between the numbers.

import { checkPhoneLinks } from "./phone_links.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATOR = IS_CONTROL ? " or " : " ";

await runCheck(() =>
  checkPhoneLinks([
    [`${IS_CONTROL ? "*Phone:* " : "*Phone: *"}1-800-222-1222`, ["18002221222"]],
    [`Tel: 112${SEPARATOR}113`, ["112", "113"]],
    [`Call 988${SEPARATOR}741741.`, ["988", "741741"]],
  ]),
);
