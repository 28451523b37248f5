# F1027: dark mode hides a transparent image

## Found by

A model tester of release 0.4.0.

## Symptom

A black minus sign in a PNG was almost invisible, so −20 °C read as 20 °C.

## Cause

The image was drawn on the page's dark background.

## Fix

A record with an image is drawn on white. A white background for the image alone was rejected, since it would hide a white sign in a dark cell.

## Cost

Such a record is bright in dark mode.

## Test

- "draws its images and colours on white in a dark colour scheme" in `web/test/page-html.test.ts`
