// Promises L7 (signs are never dropped) and L8 (phone numbers are linked).
//
// "Helpline: *4141" links tel:4141. Short codes with a star are usual in Israel and Chile. The control has no star.

import { checkPhoneLinks } from "./phone_links.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const STAR = IS_CONTROL ? "" : "*";

await runCheck(() =>
  checkPhoneLinks([
    [`Suicide prevention helpline: ${STAR}4141`, [`${STAR}4141`]],
    [`טלפון: ${STAR}2700`, [`${STAR}2700`]],
    [JSON.stringify({ phone: `${STAR}2700` }), [`${STAR}2700`]],
  ]),
);
