// Promise L8: a phone link dials exactly the number, or there is no link.
//
// The last asterisk of a bold label is taken for the star of a short code: "**Phone:**1-800-222-1222" dials
// *18002221222. Chinese has no space after its colon. The control has the colon outside the emphasis.

import { checkPhoneLinks } from "./phone_links.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const formatLabel = (label, colon) => (IS_CONTROL ? `**${label}**${colon}` : `**${label}${colon}**`);

await runCheck(() =>
  checkPhoneLinks([
    [`${formatLabel("电话", "：")}400-161-9995`, ["4001619995"]],
    [`${formatLabel("電話", "：")}119`, ["119"]],
    [`${formatLabel("Phone", ":")}1-800-222-1222`, ["18002221222"]],
  ]),
);
