//! Signs, numerals, words inside words, and what the flags claim about them.

mod common;

use common::{MemoryIndex, assert_first_hits, create_indexes, create_record, create_titled_records};
use tpir_search::PhraseRules;

#[test]
fn titles_that_differ_only_in_symbols_are_their_own_first_hits() {
    let titles = [
        "Blood group O+",
        "Blood group O-",
        "Blood group O",
        "Blood group A+",
        "Blood group A-",
        "HER2+ breast cancer",
        "HER2- breast cancer",
        "ER+/PR- tumors",
        "ER-/PR+ tumors",
        "Storage at +20 °C",
        "Storage at -20 °C",
        "Children <5 years",
        "Children >5 years",
        "Dose 2-5 mg",
        "Dose 2.5 mg",
        "C#",
        "C++",
    ];
    assert_first_hits(&titles, &titles.map(|title| (title, title, false)));
}

#[test]
fn sign_is_exact_only_if_attached_and_first_in_every_notation() {
    let titles = [
        "Blood group A+",
        "Blood group A-",
        "Blood group B+",
        "Blood group O+",
        "Blood group O-",
        "HER2-negative breast cancer",
        "HER2-positive breast cancer",
        "Short- and long-term care",
        "Storage at +20 °C",
        "Storage at -20 °C",
    ];
    assert_first_hits(
        &titles,
        &[
            ("o- blood", "Blood group O-", true),
            ("blood o\u{2212}", "Blood group O-", true),
            ("BLOOD GROUP O-VE", "Blood group O-", false),
            ("blood group A -Ve", "Blood group A-", false),
            ("blood group o -", "Blood group O-", true),
            ("blood group O(-)", "Blood group O-", false),
            ("o negative blood", "Blood group O-", true),
            ("a- blood", "Blood group A-", true),
            ("blood group a neg", "Blood group A-", true),
            ("her2+ cancer", "HER2-positive breast cancer", true),
            ("her2- cancer", "HER2-negative breast cancer", true),
            ("-20 storage", "Storage at -20 °C", true),
            ("short and long term", "Short- and long-term care", true),
        ],
    );
}

#[test]
fn opposite_sign_or_another_number_is_approximate() {
    assert_first_hits(
        &["Blood group B+", "HER2-positive cancer", "Stage III melanoma", "Type 10 collagen"],
        &[
            ("blood group b-", "Blood group B+", true),
            ("her2- cancer", "HER2-positive cancer", true),
            ("stage ii melanoma", "Stage III melanoma", true),
            ("type 1 collagen", "Type 10 collagen", true),
        ],
    );
}

#[test]
fn other_numeral_is_first_and_approximate() {
    let titles = [
        "Type 1 diabetes",
        "Type 2 diabetes",
        "Stage I cancer",
        "Stage II cancer",
        "Stage III cancer",
        "Stage IV cancer",
        "Factor V deficiency",
        "Factor VIII deficiency",
        "Factor X deficiency",
        "السكري من النوع 1",
        "السكري من النوع 2",
    ];
    assert_first_hits(
        &titles,
        &[
            ("type ii diabetes", "Type 2 diabetes", true),
            ("diabetes type Ⅱ", "Type 2 diabetes", true),
            ("type i diabetes", "Type 1 diabetes", true),
            ("cancer stage 4", "Stage IV cancer", true),
            ("cancer stage 1", "Stage I cancer", true),
            ("cancer stage ii", "Stage II cancer", false),
            ("factor 8", "Factor VIII deficiency", true),
            ("factor 10", "Factor X deficiency", true),
            ("النوع ٢", "السكري من النوع 2", false),
        ],
    );
}

#[test]
fn whole_title_with_a_respelled_number_is_found_among_full_lists() {
    let mut titles = vec!["Chronic kidney disease stage 4 diet".to_owned()];
    for word in ["Chronic", "Kidney", "Disease", "Stage", "4", "Diet"] {
        titles.extend((100..400).map(|index| format!("{word} {index}")));
    }
    let titles = Vec::from_iter(titles.iter().map(String::as_str));
    assert_first_hits(&titles, &[("chronic kidney disease stage iv diet", titles[0], true)]);
}

#[test]
fn words_inside_words_match() {
    let titles = [
        "مرض السكري",
        "علاج ربو",
        "โรคเบาหวาน",
        "โรคไข้เลือดออก",
        "소아천식",
        "폐암",
        "HbA1c test",
        "מחלת הסוכרת",
        "COVID19",
    ];
    assert_first_hits(
        &titles,
        &[
            ("سكري", "مرض السكري", false),
            ("بالسكري", "مرض السكري", false),
            ("الربو", "علاج ربو", false),
            ("เบาหวาน", "โรคเบาหวาน", true),
            ("เลือด", "โรคไข้เลือดออก", true),
            ("ไข้เลือดออก", "โรคไข้เลือดออก", true),
            ("천식", "소아천식", true),
            ("암", "폐암", true),
            ("a1c", "HbA1c test", true),
            ("סוכרת", "מחלת הסוכרת", true),
            ("19", "COVID19", true),
        ],
    );
}

#[test]
fn exhaustive_search_has_every_title_with_the_inner_word() {
    let titles = Vec::from_iter((0..300).map(|index| format!("소아천식 {index}")));
    for (title_count, expected) in [(20, (20, true)), (300, (50, false))] {
        let titles = Vec::from_iter(titles[..title_count].iter().map(String::as_str));
        let results = MemoryIndex::build(&create_titled_records(&titles)).run_search("천식");
        assert_eq!((results.hits.len(), results.is_exhaustive), expected);
    }
}

#[test]
fn title_with_three_common_words_survives_in_full_pair_lists() {
    let mut records = vec![create_record("expected", "Kidney pain and diet after surgery in older adults", "x")];
    for pair in ["Kidney diet", "Kidney pain", "Diet pain"] {
        records.extend((0..200).map(|index| format!("{pair} {index}")).map(|title| create_record(&title, &title, "x")));
    }
    let results = MemoryIndex::build(&records).run_search("kidney pain diet");
    assert_eq!((&results.hits[0].key[..], results.is_approximate), (&b"expected"[..], false));
}

#[test]
fn dash_before_a_number_selects_the_negative_title_after_any_word() {
    for word in ["Freezer", "疫苗保存", "検体保管、", "ワクチン", "เก็บที่", "보관", "הקפאה", "التخزين،", "Хранение"]
    {
        let (negative, positive) = (format!("{word} -70 C, full instructions"), format!("{word} 70 C"));
        let dashes = [" -", " - ", " \u{2013} ", "-", "\u{2212}", "\u{FF0D}"];
        for dash in dashes {
            assert_first_hits(
                &[&negative, &positive],
                &[(&format!("{word}{dash}70 C"), &negative, dash.ends_with(' '))],
            );
        }
    }
}

#[test]
fn minus_sign_after_a_script_without_spaces_is_no_exact_match_for_its_absence() {
    let (negative, positive) = ("疫苗保存-70度 使用说明", "疫苗保存70度 使用说明");
    assert_first_hits(&[negative, "疫苗保存70度"], &[("疫苗保存-70度", negative, false), ("保存 -70", negative, true)]);
    assert_first_hits(&[positive, "疫苗保存-70度"], &[("疫苗保存70度", positive, false)]);
    assert_first_hits(&[positive], &[("疫苗保存-70度", positive, true)]);
    assert_first_hits(&["布洛芬-200mg 使用说明", "布洛芬400mg"], &[("布洛芬200mg", "布洛芬-200mg 使用说明", true)]);
    assert_first_hits(
        &["儿童5岁-12岁", "COVID-19"],
        &[("儿童 12岁", "儿童5岁-12岁", true), ("covid 19", "COVID-19", true)],
    );
}

#[test]
fn keyword_and_synonym_keep_a_minus_sign_after_a_script_without_spaces() {
    let mut records = create_titled_records(&["Vaccine"]);
    records[0].hints.keywords = vec!["保存-70度".to_owned()];
    let mut rules = PhraseRules::default();
    rules.add_synonym(&["jab".to_owned()], "vaccine");
    let index = MemoryIndex::build(&records).with_rules(rules);
    for (term, is_approximate) in
        [("保存-70度", false), ("保存70度", true), ("jab 保存-70", true), ("jab 保存70", true)]
    {
        let results = index.run_search(term);
        assert_eq!((results.hits.len(), results.is_approximate), (1, is_approximate), "{term}");
    }
}

#[test]
fn only_a_spaced_dash_after_a_word_selects_the_negative_title() {
    let titles = ["HIV+ partner advice", "HIV- partner advice"];
    assert_first_hits(&titles, &[("HIV - partner", titles[1], true), ("HIV + partner", titles[0], true)]);
    assert_first_hits(&titles, &[("HIV-infected partner", titles[0], true)]);
    let titles = ["HIV- partner of a patient", "HIV+ partner"];
    assert_first_hits(&titles, &[("HIV-infected partner", titles[1], true)]);
}

/// Each case is a term, its first hit and a competing title.
fn assert_first_titles(is_approximate: bool, cases: &[(&str, [&str; 2])]) {
    for (term, titles) in cases {
        assert_first_hits(titles, &[(term, titles[0], is_approximate)]);
    }
}

#[test]
fn spaced_plus_does_not_select_a_negative_result() {
    assert_first_titles(
        true,
        &[
            ("HIV + mother", ["HIV positive mother: risks and advice", "HIV negative mother"]),
            ("covid + isolation", ["COVID positive: isolation at home", "COVID negative: isolation"]),
        ],
    );
}

#[test]
fn positive_word_of_another_group_or_receptor_keeps_a_spaced_minus() {
    assert_first_titles(
        true,
        &[
            (
                "Rh - mother with Rh positive baby",
                ["Rh negative mother with an Rh positive baby: anti-D", "Rh positive mother and baby"],
            ),
            (
                "ER positive HER2 - tumour",
                ["ER positive, HER2 negative tumour: hormone therapy", "ER positive, HER2 positive tumour"],
            ),
            ("Rh - a positive result", ["Rh positive result", "Rh negative: a positive result of the baby"]),
        ],
    );
}

#[test]
fn possible_article_before_rh_does_not_select_another_group() {
    assert_first_titles(
        false,
        &[("A Rh negative mother", ["Type A Rh negative mother: antibodies", "Type O Rh negative mother"])],
    );
    assert_first_titles(
        true,
        &[
            (
                "a rh negative pregnancy",
                ["Pregnancy with blood type A Rh negative", "Pregnancy with type O Rh negative"],
            ),
            (
                "Is A Rh negative rare",
                ["Type A Rh negative: how rare it is among donors", "Type B Rh negative is rare"],
            ),
            ("a rh negative mother and O- baby", ["Rh negative mother with O- baby", "Type A Rh negative mother"]),
            (
                "transfusion for a Rh negative child",
                [
                    "Transfusion for an Rh negative child: use O negative",
                    "Transfusion reactions in an Rh negative child with sickle cell disease",
                ],
            ),
        ],
    );
}

#[test]
fn minus_of_a_dose_contradicts_a_plus() {
    assert_first_titles(
        false,
        &[
            ("warfarin -1 mg", ["Warfarin -1 mg after a high INR", "Warfarin +1 mg"]),
            ("warfarin +1 mg", ["Warfarin +1 mg after a low INR", "Warfarin -1 mg"]),
        ],
    );
    assert_first_titles(
        true,
        &[("insulin -2IU", ["Insulin correction -2 IU when glucose is low", "Insulin correction +2 IU"])],
    );
}

#[test]
fn spaced_dash_does_not_select_a_dose_decrease_or_the_end_of_a_range() {
    assert_first_titles(
        true,
        &[
            ("insulin - 10 units", ["Insulin: 10 units at bedtime", "Insulin correction -10 units after a hypo"]),
            ("paracetamol - 2 tablets", ["Paracetamol 2 tablets", "Paracetamol and codeine -2 tablets"]),
            ("ibuprofeno - 6 años", ["Ibuprofeno desde 6 años", "Ibuprofeno 3 meses -6 años"]),
            ("ibuprofen dose - 6 years", ["Ibuprofen dose from 6 years", "Ibuprofen dose 3 months -6 years"]),
            ("paracetamol - 5 ml", ["Paracetamol 5 ml", "Paracetamol and codeine -5 ml"]),
        ],
    );
}

#[test]
fn dash_between_a_name_and_a_number_is_a_sign_that_must_be_typed() {
    for (term, unsigned_term, titles) in [
        ("Ct值-35", "Ct值35", ["核酸Ct值-35的意义", "核酸Ct值30 隔离35天"]),
        ("CAT评分-10", "CAT评分10", ["CAT评分-10分", "CAT评分20分 10个问题"]),
        ("白介素-6检测", "白介素6检测", ["白介素-6检测的意义", "白介素-2检测 6岁儿童"]),
        ("布洛芬 6个月-2岁", "布洛芬 6个月~2岁", ["布洛芬 6个月-2岁", "布洛芬 2岁6个月以上 注意事项"]),
        ("omega-3", "omega 3", ["Omega-3 fatty acids in fish", "Omega 3"]),
    ] {
        let is_delimited = titles[0].to_lowercase().split(' ').next() == term.split(' ').next();
        assert_first_hits(&titles, &[(term, titles[0], !is_delimited)]);
        assert_first_hits(&titles[..1], &[(unsigned_term, titles[0], true)]);
    }
}

#[test]
fn score_after_an_acronym_keeps_its_minus() {
    let titles = ["BMIz值-2 消瘦的处理方法", "BMIz值2", "DXAT值2.5 正常范围的说明", "DXAT值-2.5"];
    let terms = ["BMIz值-2", "BMIz值2", "DXAT值2.5", "DXAT值-2.5"];
    assert_first_hits(&titles, &[0, 1, 2, 3].map(|index| (terms[index], titles[index], false)));
}

#[test]
fn detached_minus_selects_the_negative_number_after_the_same_word_and_is_approximate() {
    for (term, titles) in [
        ("T-score - 2.5", ["T-score of -2.5: osteoporosis", "T-score of 2.5"]),
        ("glasses - 6 diopters", ["Glasses for -6 diopters (myopia)", "Glasses for +6 diopters"]),
        ("conservar - 20 grados", ["Conservar a -20 grados las vacunas", "Conservar a 20 grados"]),
        ("base excess - 5", ["Base excess -5 in acidosis", "Base excess 5"]),
        ("RASS - 2", ["RASS -2: light sedation", "RASS +2"]),
    ] {
        let attached_term = term.replace("- ", "-");
        let has_phrase = titles[0].to_lowercase().contains(&attached_term.to_lowercase());
        assert_first_hits(&titles, &[(term, titles[0], true), (&attached_term, titles[0], !has_phrase)]);
        assert_first_hits(&titles[1..], &[(term, titles[1], true)]);
    }
}

#[test]
fn schedule_matches_only_in_its_order() {
    for separator in ["/", "-", ",", ", ", " "] {
        let [title, reversed] =
            [["4", "6", "8"], ["8", "6", "4"]].map(|doses| format!("Insulin {} units", doses.join(separator)));
        let titles = [&*format!("{title} with meals"), &reversed, "Insulin 8-6-4 units"];
        assert_first_hits(&titles, &[(&title, titles[0], false), ("insulin 4/6/8 units", titles[0], separator != "/")]);
        assert_first_hits(&[&reversed], &[(&title, &reversed, true)]);
    }
}

#[test]
fn plus_between_words_demotes_no_title() {
    assert_first_titles(
        true,
        &[
            (
                "alcohol + pregnancy",
                ["Alcohol: negative effects in pregnancy", "Alcohol-free mouthwash and gum care in late pregnancy"],
            ),
            (
                "warfarin + aspirin",
                ["Warfarin- aspirin interaction", "Switching from aspirin to warfarin after heart valve surgery"],
            ),
        ],
    );
}

#[test]
fn repeated_receptor_is_approximate_only_by_its_detached_dash() {
    let titles = ["HER2 positive: treatment with trastuzumab", "HER2 negative treatment"];
    assert_first_hits(
        &titles,
        &[("HER2 - treatment if HER2 positive", titles[0], true), ("HER2: treatment HER2 positive", titles[0], true)],
    );
    assert_first_hits(&["HER2 - treatment"], &[("her2 - treatment", "HER2 - treatment", false)]);
}

#[test]
fn word_after_an_elision_is_found_and_exact() {
    let cases = [
        ("alzheimer", "Maladie d'Alzheimer"),
        ("asthme", "L’asthme chez le nourrisson"),
        ("avc", "Reconnaître les signes de l'AVC"),
        ("ictus", "Sintomi dell'ictus"),
        ("orecchio", "Infezione all’orecchio"),
        ("eczéma", "Soigner l'eczéma"),
        ("oeil", "Brûlure de l'oeil"),
        ("os", "Cancer de l'os"),
        ("sullivan", "O'Sullivan test"),
        ("osullivan", "O'Sullivan test"),
        ("l’ivg", "L'IVG"),
        ("covid", "วัคซีนcovid"),
        ("hiv", "간염HIV"),
    ];
    let titles = cases.map(|(_, title)| title);
    assert_first_hits(&titles, &cases.map(|(term, title)| (term, title, false)));
    for index in create_indexes(&create_titled_records(&["Maladie d'Alzheimer", "Alzheimer : vivre avec"])) {
        for term in ["alzheimer", "alzh", "l'alzheimer"] {
            assert_eq!(index.run_search(term).hits.len(), 2, "{term}");
        }
        assert!(index.run_search("alzheimer").is_exhaustive);
    }
}

#[test]
fn number_list_matches_in_any_digits() {
    assert_first_titles(false, &[("واکسن ۲/۴/۶", ["واکسن 2/4/6 ماهگی", "واکسن 6 سالگی"])]);
}

#[test]
fn number_list_does_not_prefer_a_longer_schedule() {
    let titles = ["Vaccines at 2, 4 and 6 months", "Vaccines for premature babies at 2, 4, 6, 12 months"];
    assert_first_hits(&titles, &[("vaccines 2, 4, 6 months", titles[0], true)]);
    let titles = ["Rabies: days 0, 3 and 7", "Rabies with immunosuppression: days 0, 3, 7, 14 and 28"];
    assert_first_hits(&titles, &[("rabies 0,3,7", titles[0], true)]);
}

#[test]
fn synonym_keeps_the_minus_of_a_dose() {
    let records = create_titled_records(&["Warfarin -1 mg after a high INR", "Warfarin +1 mg"]);
    let mut rules = PhraseRules::default();
    rules.add_synonym(&["coumadin".to_owned()], "warfarin");
    let results = MemoryIndex::build(&records).with_rules(rules).run_search("coumadin -1 mg");
    assert_eq!(results.hits[0].key, records[0].key);
}

#[test]
fn typed_dash_does_not_prefer_a_title_with_other_words() {
    for (term, titles) in [
        ("paracetamol - 500 mg", ["Paracetamol 500 mg", "Paracetamol and codeine - 500 mg"]),
        ("paracetamol - 500 mg", ["Paracetamol 500 mg tablets", "Paracetamol and codeine tablets -500 mg"]),
        ("ibuprofen dose - 6 years", ["Ibuprofen dose from 6 years", "Ibuprofen dose 3 months - 6 years"]),
        ("paracetamol -500 mg", ["Paracetamol 500 mg", "Paracetamol and codeine - 500 mg"]),
        ("aspirin - 12 years", ["Aspirin 12+ years", "Aspirin poisoning in children of 12 years"]),
        ("布洛芬-200mg", ["布洛芬200mg", "布洛芬伪麻黄碱-200mg"]),
    ] {
        assert_first_hits(&titles, &[(term, titles[0], true)]);
    }
}

#[test]
fn spaced_dash_does_not_contradict_a_positive_result() {
    for name in ["HIV", "Rh", "HER2", "Hepatitis B"] {
        let positive = format!("{name} positive: what to do");
        let negative = format!("{name} negative: what to do with a positive partner");
        assert_first_hits(&[&positive, &negative], &[(&format!("{name} - what to do if positive"), &positive, true)]);
    }
    let titles = ["Hepatitis B positive in pregnancy", "Hepatitis B negative: vaccination in pregnancy"];
    assert_first_hits(&titles, &[("hepatitis B - pregnancy", titles[0], true)]);
}

#[test]
fn article_or_conjunction_before_rh_is_no_blood_group() {
    let titles = ["Rhesus negative mother: anti-D injections", "Mother with blood group A rhesus negative"];
    // The letter has two readings, so both titles are listed, and none is exact unless it has the letter there.
    for term in ["I am a rhesus negative mother", "i am a rh negative mother"] {
        let results = MemoryIndex::build(&create_titled_records(&titles)).run_search(term);
        assert_eq!((results.hits.len(), results.is_approximate), (2, true), "{term}");
    }
    assert_first_hits(&titles[..1], &[("A rhesus negative mother", titles[0], true)]);
    assert_first_hits(&titles, &[("mother A rhesus negative", titles[1], true)]);
    assert_first_titles(
        true,
        &[
            ("transfusion A-", ["Transfusion for the patient with group A-", "Transfusion for a Rh negative patient"]),
            ("transfusion A-", ["Transfusion for the patient with group A-", "Transfusion For A Rh Negative Patient"]),
            ("embarazo O-", ["Embarazo con grupo sanguíneo O- y anticuerpos", "Embarazo con Rh+ o Rh-"]),
        ],
    );
    assert_first_titles(
        true,
        &[
            ("A positive patients", ["A Rh positive patients in hospital", "AB Rh positive patients"]),
            ("A- patient", ["A Rh negative patient in hospital", "A Rh positive patient"]),
            ("A- plasma", ["A Rh negative plasma in hospital", "A Rh positive plasma"]),
        ],
    );
}

#[test]
fn blood_group_with_a_numeral_has_the_sign_of_its_rh_factor() {
    for (group, numeral) in [("O", "I"), ("A", "II"), ("B", "III"), ("AB", "IV"), ("А", "II")] {
        let titles = ["Rh- у беременных", "Rh+"].map(|suffix| format!("Группа крови {group}({numeral}) {suffix}"));
        let term = format!("группа крови {group}-");
        assert_first_hits(&[&titles[0], &titles[1]], &[(&term, &titles[0], true)]);
    }
}

#[test]
fn number_after_zero_in_a_list_is_no_decimal() {
    for separator in [", ", ",", "，", "/"] {
        let bite = format!("Rabies vaccine after a bite: days {}", ["0", "3", "7"].join(separator));
        let titles = [&bite, "Rabies vaccine before travel: 3 doses, days 0, 7, 21"];
        for other_separator in ["-", ",", ", "] {
            let term = format!("rabies {}", ["0", "3", "7"].join(other_separator));
            assert_first_hits(&titles, &[(&term, &bite, true)]);
            let term = format!("days {}", ["0", "3", "7"].join(other_separator));
            assert_first_hits(&titles, &[(&term, &bite, other_separator != separator.replace('，', ","))]);
        }
        let rival_count = usize::from(separator == ", ");
        assert_first_hits(&titles[..=rival_count], &[("rabies vaccine day 3", &bite, true)]);
        assert_first_hits(&titles[..1], &[("rabies vaccine 0.3", &bite, true)]);
    }
    let mut records = create_titled_records(&["Rabies vaccine"]);
    records[0].hints.keywords = vec!["days 0,3,7".to_owned()];
    assert!(!MemoryIndex::build(&records).run_search("0,3,7").is_approximate);
    let titles = ["Warfarin 5 mg tablets for adults", "Warfarin 0, 5 mg", "Warfarin 0, 5mg"];
    assert_first_hits(&titles, &[("warfarin 5 mg", titles[0], false)]);
}

#[test]
fn minus_sign_of_a_score_is_no_exact_match_for_its_absence() {
    let titles = ["骨密度T值-2.5", "骨密度T值2.5以上", "身長−2SD", "身長+2SD以上"];
    for (term, index) in [("骨密度T值2.5", 1), ("骨密度T值+2.5", 1), ("T值-2.5", 0), ("身長 +2SD", 3), ("身長-2SD", 2)]
    {
        assert_first_hits(&titles, &[(term, titles[index], term != "身長-2SD")]);
    }
}

#[test]
fn range_or_list_in_another_notation_is_first_and_approximate() {
    assert_first_titles(
        true,
        &[
            ("アムロジピン 10", ["アムロジピン錠5・10mg", "アムロジピン2.5mg"]),
            ("胰岛素保存2-8摄氏度", ["胰岛素保存2摄氏度-8摄氏度", "胰岛素开封后保存25摄氏度 2至8周"]),
            ("胰岛素保存2~8度", ["胰岛素保存2摄氏度-8度", "胰岛素开封后保存25度 2至8周"]),
        ],
    );
    assert_first_titles(
        false,
        &[
            ("חיסון ב-25", ["אחסון חיסון ב-25", "אחסון חיסון ב 25 במקרר"]),
            ("血清保存20℃", ["血清保存20℃ 使用说明和注意事项", "血清保存4℃、-20℃"]),
        ],
    );
}

#[test]
fn rules_keep_the_readings_of_hyphens_and_separators() {
    let records = create_titled_records(&["Warfarin 0.5 mg", "Warfarin 2.5 mg", "Warfarin 5 mg", "Emergency"]);
    let mut rules = PhraseRules::default();
    rules.add_synonym(&["coumadin".to_owned()], "warfarin");
    rules.add_pin(&["铯-137中毒".to_owned()], "key-3", Some(&records[3]));
    let index = MemoryIndex::build(&records).with_rules(rules);
    for (term, expected_index) in [("coumadin 0。5 mg", 0), ("coumadin 2 .5 mg", 1), ("铯137中毒", 3)] {
        assert_eq!(index.run_search(term).hits[0].key, records[expected_index].key, "{term}");
    }
}

#[test]
fn blood_group_has_the_sign_of_its_rh_factor() {
    let titles =
        ["Group O- donors in hospital", "Group O+ donors", "Plasma A RhD negative for adults", "Plasma A RhD positive"];
    assert_first_hits(&titles, &[("O Rh-VE donors", titles[0], true)]);
    assert_first_hits(&titles, &[("group O Rh negative", titles[0], true), ("plasma A-", titles[2], true)]);
}

#[test]
fn numeral_before_another_script_is_a_number() {
    assert_first_hits(&["I型糖尿病的饮食和治疗", "II型糖尿病"], &[("1型糖尿病", "I型糖尿病的饮食和治疗", true)]);
}

#[test]
fn numeral_without_a_label_precedes_all_other_numerals() {
    let numerals = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI"];
    for (index, numeral) in numerals.iter().enumerate() {
        let mut titles = numerals.map(|other| format!("MPS {other}"));
        titles[index].push_str(" in young children");
        let titles = titles.each_ref().map(String::as_str);
        let terms = [format!("mps {}", index + 1), format!("mps {}", numeral.to_lowercase())];
        assert_first_hits(&titles, &[(&terms[0], titles[index], true), (&terms[1], titles[index], false)]);
    }
}

#[test]
fn letter_follows_the_typed_number_and_is_no_dose() {
    let titles = ["Trisomy X", "Trisomy 10 in young children", "Penicillin V", "Penicillin G 5 mg for young children"];
    assert_first_hits(&titles, &[("trisomy 10", titles[1], false), ("penicillin 5 mg", titles[3], true)]);
}

#[test]
fn other_dot_between_digits_selects_the_decimal_number() {
    for dot in ["。", "・", "..", ". "] {
        let (title, term) = ("Warfarin 0.5 mg tablets", format!("Warfarin 0{dot}5 mg"));
        assert_first_hits(&[title, "Warfarin 5 mg"], &[(&term, title, true)]);
        let title = "Warfarin 5 mg tablets for adults";
        assert_first_hits(&[title, &term], &[("warfarin 5 mg", title, false), (&term, &term, false)]);
    }
}

#[test]
fn unknown_dose_lists_the_drug_in_a_table_of_few_titles() {
    let titles = ["Adrenaline 1:1000", "Adrenaline 1:10,000 for cardiac arrest in adults", "Warfarin", "Heparin"];
    assert_first_hits(&titles, &[("adrenaline 0.3 mg", titles[0], true)]);
    assert_first_hits(&titles[1..], &[("adrenaline 0.3 mg", titles[1], true)]);
}

#[test]
fn leading_separator_is_no_exact_match_for_another_dose() {
    let titles = ["Warfarin 0.5 mg for older people", "Warfarin 5 mg", "Warfarin 2 .5 mg"];
    assert_first_hits(&titles[..2], &[("warfarin ،5 mg", titles[0], true)]);
    assert_first_hits(&titles, &[("warfarin 0.5 mg", titles[0], false), ("warfarin 2.5 mg", titles[2], true)]);
}
