"""The Python wheel against the cluster that bindings/test.sh starts."""

import copy
import os
import pickle
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch

from tpir import Client, ClientOptions, InvalidUsageError, RefusalError, UnreadableIndexError
from tpir._generated import PaddedLookupResult

CONFIG_FILE = Path(os.environ["CONFIG_FILE"])
OUTDATED_CONFIG_FILE = Path(os.environ["OUTDATED_CONFIG_FILE"])


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.floor_file = Path(tempfile.mkdtemp(dir=os.environ["TEST_DIRECTORY"])) / "floor"

    def create_client(self, options: ClientOptions | None = None) -> Client:
        return Client(CONFIG_FILE.read_text(), str(self.floor_file), options)

    def test_lookup_returns_exact_bytes_or_a_verified_absence(self) -> None:
        client = self.create_client()
        result = client.get("kidney-stones")
        self.assertEqual((result.title, result.value), ("Kidney Stones", "Drink water. 水を飲む。".encode()))
        self.assertEqual((result.format, result.language), ("markdown", "en-GB"))
        result = client.get("asthma")
        self.assertEqual((result.format, result.language), (None, None))
        with ThreadPoolExecutor() as pool:
            results = pool.map(client.get, ["binary", "empty", "absent"])
        self.assertEqual([result.value for result in results], [b"\x00\xff\x00", b"", None])
        client.wait_until_idle()

    def test_search_finds_a_misspelled_title(self) -> None:
        results = self.create_client().search("kidnee stones")
        self.assertEqual((results.hits[0].key, results.hits[0].title), ("kidney-stones", "Kidney Stones"))
        self.assertTrue(results.is_approximate)

    def test_floor_is_stored_and_a_damaged_one_is_refused(self) -> None:
        version = self.create_client().get("asthma").version
        self.assertGreater(version, 0)
        self.assertEqual(self.create_client().get_floor(), version)
        self.floor_file.write_text("damaged")
        with self.assertRaises(RefusalError) as raised:
            self.create_client()
        self.assertEqual(raised.exception.code, "floor_storage")

    def test_refusals_have_codes(self) -> None:
        client = self.create_client(ClientOptions(timeout_ms=2000))
        for key, min_version, expected_code in [("", 0, "invalid_key"), ("asthma", 2**60, "no_common_version")]:
            with self.assertRaises(RefusalError) as raised:
                client.get(key, min_version)
            self.assertEqual(raised.exception.code, expected_code)

    def test_only_the_outdated_configuration_has_a_notice(self) -> None:
        current_client, outdated_client = self.create_client(), Client.from_config_file(str(OUTDATED_CONFIG_FILE))
        for client in (current_client, outdated_client):
            self.assertEqual(client.get("asthma").value, b"Use the inhaler.")
            client.wait_until_idle()
        self.assertIsNone(current_client.get_outdated_config_notice())
        self.assertIn("configuration is outdated", outdated_client.get_outdated_config_notice() or "")

    def test_invalid_arguments_name_their_cause(self) -> None:
        with self.assertRaisesRegex(InvalidUsageError, "missing field `table_id`"):
            Client("", str(self.floor_file))
        with self.assertRaisesRegex(InvalidUsageError, "floor_file must be an absolute path"):
            Client(CONFIG_FILE.read_text(), "floor")
        with self.assertRaisesRegex(InvalidUsageError, "cannot read .*absent.toml: No such file"):
            Client.from_config_file("absent.toml")
        with self.assertRaisesRegex(InvalidUsageError, "timeout_ms must be positive"):
            self.create_client(ClientOptions(timeout_ms=0))

    def test_forked_child_needs_its_own_client(self) -> None:
        client = self.create_client()
        client.get("asthma")
        client.wait_until_idle()
        child_id = os.fork()
        if child_id == 0:
            exit_code = 1
            try:
                with self.assertRaisesRegex(InvalidUsageError, "does not survive fork"):
                    client.get("asthma")
                client = self.create_client()
                exit_code = int(client.get("asthma").value != b"Use the inhaler.")
            finally:
                os._exit(exit_code)
        self.assertEqual(os.waitpid(child_id, 0)[1], 0)
        self.assertEqual(client.get("asthma").value, b"Use the inhaler.")

    def test_errors_survive_pickling_and_copying(self) -> None:
        with self.assertRaises(RefusalError) as raised:
            self.create_client().get("")
        for error in [raised.exception, InvalidUsageError("reason"), UnreadableIndexError("reason")]:
            for duplicate in [pickle.loads(pickle.dumps(error)), copy.copy(error), copy.deepcopy(error)]:
                self.assertIs(type(duplicate), type(error))
                self.assertEqual((str(duplicate), vars(duplicate)), (str(error), vars(error)))

    def test_client_is_shared_by_its_copies_and_cannot_be_pickled(self) -> None:
        client = self.create_client()
        for protocol in range(pickle.HIGHEST_PROTOCOL + 1):
            with self.assertRaisesRegex(TypeError, "cannot pickle a tpir.Client"):
                pickle.dumps(client, protocol)
        self.assertIs(copy.copy(client), client)
        self.assertIs(copy.deepcopy([client])[0], client)

    def test_every_result_crosses_the_interface_with_the_same_number_of_bytes(self) -> None:
        client = self.create_client(ClientOptions(accepts_late_results=True))
        sizes = set()
        for key in ["kidney-stones", "empty", "absent"]:
            with patch("tpir._generated.PaddedLookupResult", wraps=PaddedLookupResult) as constructor:
                client.get(key)
            parts = constructor.call_args.kwargs.values()
            sizes.add(sum(len(part.value or b"") + len((part.title or "").encode()) for part in parts))
        self.assertEqual(len(sizes), 1)
