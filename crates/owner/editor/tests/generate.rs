//! The generated A to Z pages and lists of nearby clinics.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs;

use clap::Parser;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_editor::{
    ClinicArgs, ClinicTable, NearbyOptions, TitleEntry, generate_index_records, generate_nearby_records,
    list_linked_keys,
};
use tpir_protocol::edit::UserRecord;
use tpir_table::{Declaration, Record, ValueFormat};

const POSTCODE_HEADER: &str = "postcode,latitude,longitude\n";
const POSTCODES: &str = "postcode,latitude,longitude\nSW1A 1AA,51.5,-0.14\nEH1-1YZ,55.95,-3.19\nBF1 0AA,0,0\n";

/// Values by key.
type Pages = BTreeMap<String, String>;

#[derive(Parser)]
struct NearbyCommand {
    #[command(flatten)]
    files: ClinicArgs,
    #[command(flatten)]
    options: NearbyOptions,
}

fn collect_pages(records: impl IntoIterator<Item = UserRecord>) -> Pages {
    let mut pages = Pages::new();
    for record in records {
        assert!(record.value.len() <= 4096 && record.title.is_none(), "{}", record.key);
        assert_eq!(pages.insert(record.key, String::from_utf8(record.value).unwrap()), None);
    }
    pages
}

fn list_links(markdown: &str) -> Vec<String> {
    let declaration = Declaration { format: Some(ValueFormat::Markdown), language: None };
    list_linked_keys(&Record { declaration, ..Record::new("page", markdown) })
}

fn generate_index(titles: &BTreeMap<String, String>) -> Pages {
    let entries = titles.iter().filter_map(|(key, title)| {
        let (key, title, declaration) = (key.clone(), Some(title.clone()), Declaration::default());
        let record = UserRecord { key, title, keywords: Vec::new(), rank: 0, declaration, value: Vec::new() };
        TitleEntry::from_record(record, false)
    });
    collect_pages(generate_index_records(entries.collect(), "index/"))
}

/// Returns the keys below `key` in the order of their links.
fn list_leaves(pages: &Pages, key: &str) -> Vec<String> {
    let Some(page) = pages.get(key) else { return vec![key.into()] };
    list_links(page).iter().flat_map(|key| list_leaves(pages, key)).collect()
}

fn generate_nearby(clinics: &str, postcodes: &str, options: &str) -> anyhow::Result<Pages> {
    Ok(generate_nearby_with_warnings(clinics.as_bytes(), postcodes.as_bytes(), options.split_whitespace())?.0)
}

fn generate_nearby_with_warnings<'a>(
    clinics: &[u8],
    postcodes: &[u8],
    options: impl IntoIterator<Item = &'a str>,
) -> anyhow::Result<(Pages, Vec<String>)> {
    let directory = tempfile::tempdir()?;
    let paths = ["clinics.csv", "postcodes.csv"].map(|name| directory.path().join(name).display().to_string());
    fs::write(&paths[0], clinics)?;
    fs::write(&paths[1], postcodes)?;
    let arguments = ["nearby", &paths[0], "--postcodes", &paths[1]].map(String::from);
    let command = NearbyCommand::try_parse_from(arguments.into_iter().chain(options.into_iter().map(String::from)))?;
    let table = ClinicTable::read_files(&command.files)?;
    Ok((collect_pages(generate_nearby_records(&table, "n/", command.options)), table.warnings))
}

/// The haversine formula.
fn measure_distance_km(from: (f64, f64), to: (f64, f64)) -> f64 {
    let haversine = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
    let cosines = from.0.to_radians().cos() * to.0.to_radians().cos();
    2.0 * 6371.0088 * (haversine(to.0 - from.0) + cosines * haversine(to.1 - from.1)).sqrt().asin()
}

#[test]
fn the_index_orders_titles_without_case_or_accents_and_keeps_them_as_text() {
    let titles = [
        ("/a b", "Éczema [*2*](x) <b>"),
        ("b", "earache"),
        ("c", "“Flu”"),
        ("d", "5-HTP"),
        ("e", "earache"),
        ("f", " "),
    ];
    let pages = generate_index(&titles.map(|(key, title)| (key.into(), title.into())).into());
    assert_eq!(list_leaves(&pages, "index/start"), ["d", "b", "e", "/a b", "c"]);
    let expected = "# E\n\n- [earache](/b) (b)\n- [earache](/e) (e)\n- [Éczema \\[\\*2\\*\\](x) \\<b\\>](/%2Fa%20b)\n";
    assert_eq!(pages["index/e"], expected);
}

#[test]
fn the_index_can_list_records_under_their_first_keywords() {
    let records = [("a", "What is gout?", &["Gout", "Arthritis"][..]), ("b", "Flu", &["Flu"]), ("c", "Why?", &[])];
    let entries = records.into_iter().filter_map(|(key, title, keywords)| {
        let (key, title, declaration) = (key.into(), Some(title.into()), Declaration::default());
        let keywords = keywords.iter().map(ToString::to_string).collect();
        TitleEntry::from_record(UserRecord { key, title, keywords, rank: 0, declaration, value: Vec::new() }, true)
    });
    let pages = collect_pages(generate_index_records(entries.collect(), "index/"));
    assert_eq!(list_leaves(&pages, "index/start"), ["b", "a", "c"]);
    assert_eq!(
        [&pages["index/f"], &pages["index/g"]],
        ["# F\n\n- [Flu](/b)\n", "# G\n\n- [Gout: What is gout?](/a)\n"]
    );
}

#[test]
fn a_large_index_reaches_every_record_once_and_an_edit_changes_few_pages() {
    let mut random = StdRng::seed_from_u64(1);
    let mut create_title = |index: usize| match index % 100 {
        0 => format!("What {}", "*".repeat(500)),
        1 => char::from_u32(0x4e00 + index as u32).unwrap().to_string(),
        _ => format!("What are the symptoms of disease {:08}?", random.random_range(0..100_000_000)),
    };
    let mut titles = BTreeMap::from_iter((0..10_000).map(|index| (format!("guides/{index:05}"), create_title(index))));
    let mut pages = generate_index(&titles);
    let mut expected_keys = Vec::from_iter(titles.keys().cloned());
    expected_keys.sort_by_key(|key| &titles[key]);
    assert_eq!(list_leaves(&pages, "index/start"), expected_keys);
    let mut changed_count = 0;
    for index in 2..22 {
        titles.insert(format!("new/{index}"), create_title(index));
        let new_pages = generate_index(&titles);
        changed_count += new_pages.iter().filter(|(key, page)| pages.get(*key) != Some(page)).count();
        pages = new_pages;
    }
    assert!(pages.len() > 300 && (20..=100).contains(&changed_count), "{changed_count} of {}", pages.len());
}

#[test]
fn every_list_equals_that_of_brute_force_also_across_the_antimeridian() {
    let mut random = StdRng::seed_from_u64(2);
    let mut create_position = |index: usize| {
        let (latitude, longitude): (f64, f64) = [(31.0, -85.0), (-17.0, 179.5), (78.0, 15.0)][index % 3];
        (latitude + random.random::<f64>(), (longitude + random.random::<f64>() + 180.0).rem_euclid(360.0) - 180.0)
    };
    // Two clinics share each position.
    let clinics = Vec::from_iter((0..60).flat_map(|index| [create_position(index); 2]));
    let postcodes = Vec::from_iter((0..30).map(create_position));
    let (mut clinic_file, mut postcode_file) =
        (String::from("id,name,lat,lon\n"), String::from("postcode,latitude,longitude\n"));
    for (index, (latitude, longitude)) in clinics.iter().enumerate().rev() {
        writeln!(clinic_file, "c{index:03},Clinic,{latitude},{longitude}").unwrap();
    }
    for (index, (latitude, longitude)) in postcodes.iter().enumerate() {
        writeln!(postcode_file, "{index:02},{latitude},{longitude}").unwrap();
    }
    let pages = generate_nearby(&clinic_file, &postcode_file, "").unwrap();
    for (key, page) in &pages {
        let centre = match key.strip_prefix("n/cell/").and_then(|cell| cell.split_once(',')) {
            Some((row, column)) => [row, column].map(|index| (index.parse::<f64>().unwrap() + 0.5) / 20.0).into(),
            None => postcodes[key["n/postcode/".len()..].parse::<usize>().unwrap()],
        };
        let mut expected =
            Vec::from_iter(clinics.iter().map(|&clinic| measure_distance_km(centre, clinic)).enumerate());
        expected.sort_by(|left, right| left.1.total_cmp(&right.1));
        let lines = expected
            .iter()
            .zip(1..=10)
            .map(|((index, distance_km), number)| format!("{number}. [Clinic](/c{index:03})<br>{distance_km:.1} km\n"));
        assert_eq!(*page, String::from_iter(lines), "{key}");
    }
    let mut expected_keys = BTreeSet::from_iter((0..30).map(|index| format!("n/postcode/{index:02}")));
    for (latitude, longitude) in clinics.iter().chain(&postcodes) {
        for (north, east) in [(0.0, 0.0), (0.05, 0.0), (-0.05, 0.0), (0.0, 0.05), (0.0, -0.05)] {
            let longitude = (longitude + east + 180.0).rem_euclid(360.0) - 180.0;
            expected_keys.insert(format!(
                "n/cell/{},{}",
                ((latitude + north) * 20.0).floor(),
                (longitude * 20.0).floor()
            ));
        }
    }
    assert_eq!(expected_keys.iter().find(|key| !pages.contains_key(*key)), None);
}

#[test]
fn a_phone_number_is_a_link_only_if_it_has_a_declared_format() {
    let generate_item = |phone: &str, formats: &[&str]| {
        let clinics = format!("id,name,lat,lon,Telephone Number\na,A,51.5,-0.14,{phone}\n");
        let options = formats.iter().flat_map(|format| ["--phone-format", format]);
        let (pages, warnings) = generate_nearby_with_warnings(clinics.as_bytes(), POSTCODES.as_bytes(), options)?;
        let item = pages["n/postcode/SW1A1AA"].rsplit("<br>").next().unwrap().trim_end().to_owned();
        anyhow::Ok((item, warnings.iter().any(|warning| warning.contains("--phone-format") && warning.contains(phone))))
    };
    let formats = ["(###) ###-####", "+971 # ### ####", "##########", "+## (#)### ### ####"];
    for formats in [&[][..], &formats] {
        for phone in [
            "793-8701 793-8702",
            "(334) 793-8701 - 204",
            "0800 111 999 (24)",
            "3347938701.0",
            "793 8701 204",
            "+972 4 123 4567",
            "+44 (0)131 496 0000",
            "(800) FLO-WERS",
        ] {
            assert_eq!(generate_item(phone, formats).unwrap(), (phone.into(), true));
        }
    }
    for (phone, expected) in [("(334) 793-8701", "3347938701"), ("+971 4 123 4567", "+97141234567")] {
        assert_eq!(generate_item(phone, &formats).unwrap(), (format!("[{phone}](tel:{expected})"), false));
    }
    for format in ["", "###-#### ext ##", "#+#", "######## ########"] {
        assert!(generate_item("1", &[format]).unwrap_err().to_string().contains("expected 1 to 15"), "{format}");
    }
}

#[test]
fn a_clinic_at_the_centre_of_its_postcode_has_no_exact_distance() {
    let clinics = "Facility ID,Facility Name,City/Town,lat,lon,ZIP\n\
                   a,St *Mary*,London,,,sw1a1aa\n\
                   b,Royal,,,,EH1 1YZ\n\
                   c,Western,Leith,55.96,-3.19,EH1 1YZ\n";
    let pages = generate_nearby(clinics, POSTCODES, "--postcode-field zip --unit mi").unwrap();
    let expected = "1. [St \\*Mary\\*](/a)<br>London · SW1A1AA\n\
                    2. [Royal](/b)<br>≈ 332 mi · EH11YZ\n\
                    3. [Western](/c)<br>332.3 mi · Leith\n";
    assert_eq!(pages["n/postcode/SW1A1AA"], expected);
    assert!(pages.contains_key("n/postcode/EH11YZ") && !pages.contains_key("n/postcode/BF10AA"));
}

#[test]
fn numeric_postcodes_of_several_lengths_need_a_declared_length() {
    let postcodes = "postcode,latitude,longitude\n1001,42.06,-72.61\n10010,40.74,-73.98\n36303,31.25,-85.41\n";
    let clinics = "id,name,zip\na,A,1001\nb,B,36303-1234\n";
    let error = format!("{:#}", generate_nearby(clinics, postcodes, "--postcode-field zip").unwrap_err());
    assert!(error.contains("\"1001\"") && error.contains("pass --postcode-digits 5"), "{error}");
    let options = "--postcode-field zip --postcode-digits 5";
    let pages = generate_nearby(clinics, postcodes, options).unwrap();
    assert_eq!(list_links(&pages["n/postcode/01001"]), ["a", "b"]);
    assert_eq!(list_links(&pages["n/postcode/36303"]), ["b", "a"]);
    assert!(!pages.contains_key("n/postcode/1001"));
    let error = format!("{:#}", generate_nearby("id,name,zip\na,A,1001.0\n", postcodes, options).unwrap_err());
    assert!(error.contains("\"1001.0\" is a decimal number"), "{error}");
    let pages = generate_nearby("id,name,lat,lon\na,A,1,1\n", postcodes, "--postcode-digits 1").unwrap();
    assert!(pages.contains_key("n/postcode/1001"));
}

#[test]
fn short_numeric_postcodes_without_a_leading_zero_need_a_declared_length() {
    let generate_keys = |postcodes: &[&str], options: &str| {
        let rows = String::from_iter(postcodes.iter().map(|postcode| format!("{postcode},42.06,-72.61\n")));
        let pages = generate_nearby("id,name,lat,lon\na,A,42,-72\n", &format!("{POSTCODE_HEADER}{rows}"), options)?;
        anyhow::Ok(Vec::from_iter(pages.keys().filter_map(|key| Some(key.strip_prefix("n/postcode/")?.to_owned()))))
    };
    for postcodes in [["1001", "2134"], ["601", "901"]] {
        assert!(generate_keys(&postcodes, "").unwrap_err().to_string().contains("pass --postcode-digits"));
    }
    assert_eq!(generate_keys(&["1001", "2134"], "--postcode-digits 5").unwrap(), ["01001", "02134"]);
    assert_eq!(generate_keys(&["1001", "2134"], "--postcode-digits 4").unwrap(), ["1001", "2134"]);
    assert_eq!(generate_keys(&["2000", "0800"], "").unwrap(), ["0800", "2000"]);
    assert_eq!(generate_keys(&["1012 AB"], "").unwrap(), ["1012AB"]);
}

/// K101, which is open. Medellín's postcodes are 050001 and 050002.
#[test]
fn six_digit_postcodes_that_all_lost_their_leading_zero_are_accepted() {
    let postcodes = format!("{POSTCODE_HEADER}50001,6.29,-75.54\n50002,6.3,-75.55\n");
    let pages = generate_nearby("id,name,lat,lon\na,A,6.25,-75.56\n", &postcodes, "").unwrap();
    assert!(pages.contains_key("n/postcode/50001") && !pages.contains_key("n/postcode/050001"));
}

#[test]
fn postcodes_have_the_keys_that_the_page_looks_up() {
    let clinics = "id,name,zip\na,A,۳۶۳۰۹\n";
    let postcodes =
        format!("{POSTCODE_HEADER}٣٦٣٠٩,31.2,-85.4\n१००१,42,-72\n36303-0001,31.1,-85.4\n363030002,31.5,-85.4\n");
    let pages = generate_nearby(clinics, &postcodes, "--postcode-field zip --postcode-digits 5").unwrap();
    assert!(pages.contains_key("n/postcode/36309") && pages.contains_key("n/postcode/01001"));
    assert_eq!(pages["n/postcode/36303"], "1. [A](/a)<br>≈ 11 km · 36309\n");
}

#[test]
fn coordinates_that_are_swapped_in_one_file_are_refused() {
    let clinics = "id,name,lat,lon\na,A,51.51,-0.12\nb,B,55.96,-3.19\nfar,C,60.15,-1.15\n";
    let swapped_clinics = clinics.replace("lat,lon", "lon,lat");
    let swapped_postcodes = POSTCODES.replace("latitude,longitude", "longitude,latitude");
    for (clinics, postcodes) in [(&*swapped_clinics, POSTCODES), (clinics, &swapped_postcodes)] {
        let error = generate_nearby(clinics, postcodes, "").unwrap_err().to_string();
        assert!(error.starts_with("2 clinics, such as [\"a\", \"b\"]") && error.contains("are swapped"), "{error}");
    }
    assert_eq!(
        generate_nearby(&swapped_clinics, POSTCODES, "--latitude-field lon --longitude-field lat").unwrap(),
        generate_nearby(clinics, POSTCODES, "").unwrap()
    );
    let clinics = format!("{clinics}d,D,-0.13,51.52\n");
    let (_, warnings) = generate_nearby_with_warnings(clinics.as_bytes(), POSTCODES.as_bytes(), []).unwrap();
    assert!(warnings.iter().any(|warning| warning.contains("[\"d\"]") && warning.contains("swapped")), "{warnings:?}");
}

#[test]
fn a_coordinate_field_is_found_or_its_option_is_named() {
    let generate_with_header =
        |header: &str| generate_nearby(&format!("id,name,{header}\na,A,51.5,-0.1\n"), POSTCODES, "");
    assert_eq!(generate_with_header("lat,long").unwrap(), generate_with_header("lat,lon").unwrap());
    for (header, option) in [("lat,x", "pass --longitude-field"), ("y,lon", "pass --latitude-field")] {
        let error = format!("{:#}", generate_with_header(header).unwrap_err());
        assert!(error.contains(option), "{error}");
    }
}

#[test]
fn each_file_has_its_own_syntax_options_and_its_errors_name_them() {
    let clinics = "\u{FEFF}Report\nid;name;lat;lon\na;Clínica;31.2;-85.4\n";
    let clinics = Vec::from_iter(clinics.encode_utf16().flat_map(u16::to_le_bytes));
    let postcodes = b"US\t36303\tDoth\xe1n\t31.25\t-85.41\n";
    let mut options = String::new();
    for (expected, option) in [
        ("--postcodes-encoding", "--postcodes-encoding windows-1252"),
        ("--postcodes-field-names", "--postcodes-field-names country,postcode,town,latitude,longitude"),
        ("--encoding", "--encoding utf-16 --delimiter ; --header-line 2 --name-field label"),
        ("--name-field \"label\"", ""),
    ] {
        let error = generate_nearby_with_warnings(&clinics, postcodes, options.split_whitespace()).unwrap_err();
        let error = format!("{error:#}");
        assert!(error.contains(expected) && !error.contains("--key-field"), "{error}");
        options = format!("{options} {option}");
    }
    let options = options.replace("label", "name");
    let (pages, _) = generate_nearby_with_warnings(&clinics, postcodes, options.split_whitespace()).unwrap();
    assert_eq!(pages["n/postcode/36303"], "1. [Clínica](/a)<br>5.6 km\n");
}

#[test]
fn a_clinic_without_a_valid_position_is_refused() {
    let header = "id,name,latitude,longitude\na,First,51,0\n";
    for (row, options, expected) in [
        ("b,Second,,", "", "1 clinics, such as [\"b\"], have neither coordinates"),
        ("b,Second,0,0", "", "--skip-unlocated"),
        ("b,Second,51,", "", "\"b\": the longitude is \"\""),
        ("b,Second,-95.3,31", "", "the latitude is \"-95.3\", expected degrees from -90 to 90"),
        ("b,Second,\"51,5\",NaN", "", "the latitude is \"51,5\""),
        ("", "--town-field borough", "the row has no field \"borough\""),
        ("", "--postcodes-fields zip lat lon", "whose fields --postcodes-fields names"),
    ] {
        let error = format!("{:#}", generate_nearby(&format!("{header}{row}"), POSTCODES, options).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
    let pages = generate_nearby(&format!("{header}b,Second,,"), POSTCODES, "--skip-unlocated").unwrap();
    assert_eq!(list_links(&pages["n/postcode/SW1A1AA"]), ["a"]);
    let error = generate_nearby(header, &format!("{POSTCODES}sw1a1aa,1,1"), "").unwrap_err();
    assert!(format!("{error:#}").contains("another postcode has the same letters and digits"));
}
