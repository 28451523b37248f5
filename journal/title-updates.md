# Edits that name no title

## Problem

`tpir put` without `--title`, and an imported row without a title, removed the record's title and its search entry.
Importing a file of only keys and values removed every title that it touched, and reported them as "changed".

## Options

| Option | Result |
|---|---|
| The command reads the title, then writes it back under `if_content_hash` | Not built. A rerun with the same idempotency key has another body once the title has changed, and is rejected. Import needs a read for each row. |
| An omitted `title` means "keep" in the API | Not built. It silently changes a documented behaviour, and during an upgrade the result depends on which replica leads. |
| A `keep_title` field, resolved by the leader (chosen) | The leader already reads the old record in sequence, so there is no race, and the body is the same on every retry. An older publisher rejects the field and changes nothing. |

## Import

A missing column, a missing JSON member and an empty cell all keep the title. Removing only on an empty cell or `null`
would make a CSV export and a JSON Lines export restore differently, since the latter omits the member. The cost is that
clearing a cell has no effect without `--delete-missing-titles`, so the summary counts such rows and names the option.
