// Promises S7 and E3: rules within the documented limits are set, and a request that is not applied gets a definite error.
//
// Rules of under 32 KiB in Korean, with 50 pins, make the public page exceed MAX_BLOB_BYTES, because a phrase is stored
// decomposed and each non-ASCII byte takes two. Blob::pack fails in VersionPlan::finish, after the request was accepted, so
// the error ends the leader's session instead of rejecting the request. The command retries for 30 s, the leader begins
// a new epoch for each retry, and the command reports that the rules "may have been applied".
// The control sets a quarter of the synonyms.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { Cluster, IS_CONTROL, runCheck } from "./support.mjs";

const WORDS =
  "심한 복통 혈압 감염 통증 발열 경련 골절 염증 불면증 협심증 심근경색 당뇨병 갑상선 결핵 간염 천식 빈혈 관절염 신장결석".split(
    " ",
  );
const MAX_RULES_BYTES = 32 << 10;
let randomState = 1;
const drawInteger = (bound) => Math.floor(((randomState = (randomState * 48271) % 2147483647) / 2147483647) * bound);
const createText = (wordCount, separator) =>
  Array.from({ length: wordCount }, () => WORDS[drawInteger(WORDS.length)]).join(separator);
const createWord = () => Array.from({ length: 7 }, () => String.fromCharCode(97 + drawInteger(26))).join("");

await runCheck(async () => {
  const pinnedRecords = Array.from({ length: 50 }, (_, index) => ({
    key: `p${index}`,
    title: createText(48, " "),
    value: "A guide.",
  }));
  const otherRecords = Array.from({ length: 4000 }, (_, index) => ({
    key: `g${index}`,
    title: `${createWord()} ${createWord()} ${createWord()}`,
    value: "A guide.",
  }));
  const cluster = Cluster.start([...pinnedRecords, ...otherRecords]);
  const pins = pinnedRecords.map(({ key }) => ({ key, phrases: [createText(2, " ")] }));
  const synonyms = [];
  while (Buffer.byteLength(JSON.stringify({ pins, synonyms })) <= MAX_RULES_BYTES) {
    synonyms.push({ meaning: createText(1, ""), phrases: Array.from({ length: 10 }, () => createText(4, " ")) });
  }
  synonyms.length = IS_CONTROL ? synonyms.length >> 2 : synonyms.length - 1;
  const formatTable = (name, fields) =>
    `[[${name}]]\n${Object.entries(fields)
      .map(([field, value]) => `${field} = ${JSON.stringify(value)}\n`)
      .join("")}`;
  const rulesPath = join(cluster.directory, "rules.toml");
  writeFileSync(
    rulesPath,
    [...pins.map((pin) => formatTable("pins", pin)), ...synonyms.map((rule) => formatTable("synonyms", rule))].join(
      "\n",
    ),
  );

  const { status, stdout, stderr } = cluster.runEditor(["search-rules", "set", rulesPath]);
  const logs = [0, 1, 2].map((index) => cluster.readLog(`publisher-${index}`)).join("");
  const restartCount = logs.split("\n").filter((line) => line.includes("not accepting edits")).length;
  const summary = `search-rules set exited with ${status} (${(stdout + stderr).trim()}); the leader's session ended ${restartCount} times`;
  return { hasBug: restartCount > 0 && status !== 0, summary };
});
