// F627, promise L8.
//
// A link still dials the trunk prefix after a country code in some notations. The control omits the prefix.

import { checkPhoneLinks } from "./phone_links.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const PREFIX = IS_CONTROL ? "" : "0";

await runCheck(() =>
  checkPhoneLinks([
    [`Tel: (+86)${PREFIX}10-12345678`, ["+861012345678"]],
    [`Tel: + 49 (${PREFIX}30) 19240`, ["+493019240"]],
    [`Tel: +44-${PREFIX && "0-"}20-7946-0000`, ["+442079460000"]],
  ]),
);
