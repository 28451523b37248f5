// F570, promise L8.
//
// A link dials the trunk prefix after a country code, or the asterisk that ends a long emphasis. The control has "(0)30"
// and a short emphasis.

import { checkPhoneLinks } from "./phone_links.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(() =>
  checkPhoneLinks([
    [`Tel: +49 ${IS_CONTROL ? "(0)30" : "(030)"} 19240`, ["+493019240"]],
    [`Tel: +972-${IS_CONTROL ? "4" : "(04)"}-7771900`, ["+97247771900"]],
    [`*${IS_CONTROL ? "" : "In an emergency or for any poisoning you can "}call *1-800-222-1222`, ["18002221222"]],
  ]),
);
