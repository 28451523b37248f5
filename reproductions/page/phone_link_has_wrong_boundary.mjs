// Promise L8: phone numbers are linked.
//
// A link joins the numbers of two sentences ("Call 911. 1-800-222-1222 for poison control" dials 91118002221222), and
// ends at a line break or at emphasis inside a number. The control has the same numbers without these boundaries.

import { checkPhoneLinks } from "./phone_links.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const [SENTENCE_END, LINE_BREAK, EMPHASIS] = IS_CONTROL ? [". Or", " ", ""] : [".", "\n", "**"];

await runCheck(() =>
  checkPhoneLinks([
    [`Call 911${SENTENCE_END} 1-800-222-1222 for poison control.`, ["911", "18002221222"]],
    [`Emergency phone: 999${SENTENCE_END} 111 for advice.`, ["999", "111"]],
    [`If someone has swallowed a medicine by mistake, call 1 800 222${LINE_BREAK}1222.`, ["18002221222"]],
    [`Helpline: 116${LINE_BREAK}123.`, ["116123"]],
    [`Phone: 0800 123 ${EMPHASIS}456${EMPHASIS}`, ["0800123456"]],
  ]),
);
