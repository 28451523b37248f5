// The Kotlin bindings on the JVM, against the cluster that bindings/test.sh starts.

import tpir.Client
import tpir.ClientOptions
import tpir.SearchHit
import tpir.TpirException
import java.io.File
import kotlin.io.path.Path
import kotlin.io.path.createTempDirectory
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertNotNull
import kotlin.test.assertNull
import kotlin.test.assertTrue

private fun createFloorFile(): File = createTempDirectory(Path(System.getenv("TEST_DIRECTORY"))).resolve("floor").toFile()

private fun createClient(
    floorFile: File = createFloorFile(),
    options: ClientOptions? = null,
): Client = Client(File(System.getenv("CONFIG_FILE")).readText(), floorFile.path, options)

private fun testLookup(): Unit =
    createClient().use { client ->
        val result = client.get("kidney-stones")
        assertEquals("Kidney Stones" to "Drink water. 水を飲む。", result.title to result.value?.decodeToString())
        assertEquals("markdown" to "en-GB", result.format to result.language)
        assertEquals(null to null, client.get("asthma").let { it.format to it.language })
        val results = listOf("binary", "empty", "absent").parallelStream().map { client.get(it) }.toList()
        assertEquals(listOf(listOf<Byte>(0, -1, 0), emptyList(), null), results.map { it.value?.toList() })
    }

private fun testSearch(): Unit =
    createClient().use { client ->
        val results = client.search("kidnee stones")
        assertEquals(SearchHit("kidney-stones", "Kidney Stones"), results.hits.first())
        assertTrue(results.isApproximate)
        assertEquals(emptyList(), client.search("zzzz").hits)
    }

private fun testStoredFloor() {
    val floorFile = createFloorFile()
    val version = createClient(floorFile).use { it.get("asthma").version }
    assertTrue(version > 0u)
    assertEquals(version, createClient(floorFile).use { it.getFloor() })
    floorFile.writeText("damaged")
    assertEquals("floor_storage", assertFailsWith<TpirException.Refused> { createClient(floorFile) }.code)
}

private fun testRefusalCodes(): Unit =
    createClient(options = ClientOptions(timeoutMs = 2000u)).use { client ->
        assertEquals("invalid_key", assertFailsWith<TpirException.Refused> { client.get("") }.code)
        val refusal = assertFailsWith<TpirException.Refused> { client.get("asthma", minVersion = ULong.MAX_VALUE) }
        assertEquals("no_common_version", refusal.code)
        assertContains(assertFailsWith<TpirException.InvalidUsage> { Client.fromConfigFile("absent") }.reason, "cannot read")
    }

private fun testOutdatedConfigNotice() {
    fun getNotice(client: Client): String? =
        client.use {
            assertEquals("Use the inhaler.", it.get("asthma").value?.decodeToString())
            it.waitUntilIdle()
            it.getOutdatedConfigNotice()
        }
    assertNull(getNotice(createClient()))
    val notice = getNotice(Client.fromConfigFile(System.getenv("OUTDATED_CONFIG_FILE")))
    assertContains(assertNotNull(notice), "configuration is outdated")
}

fun main() {
    testLookup()
    testSearch()
    testStoredFloor()
    testRefusalCodes()
    testOutdatedConfigNotice()
    println("The Kotlin tests passed.")
}
