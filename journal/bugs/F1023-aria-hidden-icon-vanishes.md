# F1023: an icon with `aria-hidden` vanishes

## Found by

A model tester of release 0.4.0.

## Symptom

"✓ Paracetamol ✗ Ibuprofen" became "Paracetamol Ibuprofen".

## Cause

The attribute was taken to declare a decoration, unless the icon filled a cell.

## Fix

Every SVG, and every empty element with that attribute, leaves a notice.

## Cost

A purely decorative icon also has a notice.

## Test

- "keeps the position of hidden content and icons, as a notice" in `web/test/page-reference.test.ts`
