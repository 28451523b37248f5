# K2: a browser forgot its floor after any storage error

## Found by

It was known from earlier work on the project.

## Symptom

After an IndexedDB error the floor was only in memory, so a reload could read an older version.

## Cause

Every failure to open or write counted as blocked storage.

## Fix

A failure is retried once and then refuses the result as `floor_storage`. Only a denial by the browser's settings,
before any successful access, keeps the floor in memory, with a warning. Such a browser stores nothing, so each page
load is a new client.

## Cost

A browser whose storage is full or broken gets no result until the site's data is cleared.

## Test

"keep a browser's floor in memory only if storage is denied" in `web/test/workers.test.ts`.
