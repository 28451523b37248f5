# F72: SIGHUP installs an expired public certificate

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After the reload, browsers' handshakes failed.

## Cause

The reload checked only that the certificate could be parsed.

## Fix

It must be within its validity period. A start still accepts an expired one, since there is no other and native clients
do not use it.

## Cost

None.

## Test

`authentication::sighup_keeps_the_public_certificate_if_the_new_one_has_expired`.
