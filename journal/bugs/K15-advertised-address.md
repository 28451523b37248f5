# K15: an operator can direct a connection to any address

## Found by

It was known from earlier work on the project.

## Symptom

By reading: a native client sends a `ClientHello` to any address that an operator advertises.

## Cause

A client cannot know who owns an address before it has connected.

## Fix

None exists. Ignoring advertised addresses would break the addition of replicas without the owner, and would not help:
an operator's signed endpoints are host names whose DNS records it controls, so it can point those anywhere, for
browsers too. A filter on literal addresses is bypassed by a name in the same way. What holds is that only a
`ClientHello` with a fixed name is sent, and that no request follows without the operator's certificate.

## Cost

None.

## Test

None shows a fix. `endpoints::client_still_contacts_any_address_that_an_operator_advertises` shows the behaviour.
