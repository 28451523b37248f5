# Leads on the page and search

They are from the seventh and eighth reports of model testers. The tests are in `crates/core/search/tests/notation.rs`,
`crates/cli/tests/cluster/search_rules.rs` and `web/test/page-*.test.ts`.

| Lead | Outcome |
|---|---|
| "HIV - partner" lists HIV+ first, and "freezer - 20" lists 20 | Fixed with F567 |
| "0。5 mg" lists 5 mg | Fixed with F626 |
| "adrenaline 0.3 mg" finds nothing among four titles | Fixed. The unknown words outweighed the name, so the minimum score no longer applies to a title that lacks only numbers |
| A key with a tab and a key with `\u0009` are printed alike | Fixed. A backslash before `u` and four hexadecimal digits is escaped |
| `Tel: 112-113` dials 112113 | Fixed. It gets no link |
| `Tel: 061 112 1003` dials all three | No fix exists. It is also the usual notation of one South African mobile number |
| A short row stands below "Children" in a Markdown or space-aligned table | No bug. The source has it in that column |
| The row `+- \| --- \| +-` is dropped | Already fixed with F365. A row of only `---` is Markdown's border |
| A second table with headings such as "65+ years" takes the first one's labels | Fixed. It gets column letters after a blank line or text (F568), or if it repeats a heading. Otherwise it has the form of a row of data |
