"""Corrects `copy` and `pickle` for the generated classes."""

from typing import Any, NoReturn

from ._generated import Client, TpirError


def _restore_error(error_class: type[TpirError], arguments: tuple[Any, ...]) -> TpirError:
    return error_class.__new__(error_class, *arguments)


def _reduce_error(error: TpirError) -> tuple[Any, ...]:
    """The default passes `error.args` to `__init__`, which takes the fields instead."""
    return _restore_error, (type(error), error.args), vars(error)


def _share_client(client: Client, _memo: object = None) -> Client:
    """A second object with the same handle would free it twice."""
    return client


def _reject_pickling(_client: Client) -> NoReturn:
    raise TypeError("cannot pickle a tpir.Client; create one in each process")


for _class, _name, _method in [
    (TpirError, "__reduce__", _reduce_error),
    (Client, "__copy__", _share_client),
    (Client, "__deepcopy__", _share_client),
    (Client, "__reduce__", _reject_pickling),
]:
    setattr(_class, _name, _method)
