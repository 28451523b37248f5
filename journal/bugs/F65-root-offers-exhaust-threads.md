# F65: a burst of root offers stalls a mirror

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After 2 s of anonymous requests to `/v1/root`, a mirror's feed stood for a minute.

## Cause

Each offer took a blocking thread that outlived its request, and decompressed 1,790 keys before any check.

## Fix

Offers wait for one permit inside their requests. Only a document's table and serial are decoded before its signature is
verified.

## Cost

None.

## Test

`root::tests::a_document_is_decoded_only_after_its_signature_is_verified`.
