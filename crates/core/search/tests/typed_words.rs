//! What the reader typed comes first, and only that is exact.

mod common;

use common::{MemoryIndex, assert_first_hits, create_record, create_titled_records};

/// Each case is a term, the title that it means, a rival, and whether the title is approximate. The rival always is.
fn assert_title_precedes_rival(cases: &[(&str, &str, &str, bool)]) {
    for &(term, title, rival, is_approximate) in cases {
        assert_first_hits(&[rival, title], &[(term, title, is_approximate)]);
        let results = MemoryIndex::build(&create_titled_records(&[rival])).run_search(term);
        assert!(results.hits.is_empty() || results.is_approximate, "{rival:?} is exact for {term:?}");
    }
}

#[test]
fn number_or_sign_of_another_word_is_neither_first_nor_exact() {
    assert_title_precedes_rival(&[
        (
            "paracetamol 2 months",
            "Paracetamol for babies aged 2 months after the MenB vaccine",
            "Paracetamol for children 6 months to 2 years",
            true,
        ),
        (
            "5 mg ramipril",
            "Ramipril 5 mg and amlodipine 10 mg capsules for high blood pressure",
            "Ramipril 10 mg and amlodipine 5 mg",
            true,
        ),
        (
            "10 mg amlodipine",
            "Amlodipine 10 mg tablets for high blood pressure in adults",
            "Ramipril 10 mg amlodipine 5 mg",
            true,
        ),
        (
            "rh negative mother rh positive baby",
            "Rh negative mother with Rh positive baby: anti-D injections in pregnancy",
            "Rh positive mother with Rh negative baby",
            true,
        ),
    ]);
}

#[test]
fn word_with_the_same_stem_is_approximate_and_a_plural_is_exact() {
    assert_title_precedes_rival(&[
        ("cervicitis", "Cervicitis: causes, tests and treatment", "Cervical Cancer", false),
        ("prostatitis treatment", "Treatment of chronic prostatitis in older men", "Prostate Cancer Treatment", false),
        ("termination", "Termination of pregnancy: what to expect", "Terminal Illness", false),
        ("aids", "HIV/AIDS in women and children", "First Aid", false),
    ]);
    for (term, title) in [("kidney stone", "Kidney Stones"), ("allergies", "Food allergy"), ("rash", "Rashes")] {
        assert_first_hits(&[title], &[(term, title, false)]);
    }
}

#[test]
fn title_with_another_letter_is_neither_first_nor_exact() {
    let hepatitis_title = "Hepatitis A: symptoms, spread and who should be immunised";
    assert_title_precedes_rival(&[
        ("hepatitis A vaccine", hepatitis_title, "Is there a vaccine for hepatitis C?", true),
        ("hepatitis a vaccine", hepatitis_title, "Hepatitis B vaccine", true),
        ("vitamin A deficiency", "Vitamin A: sources and daily amounts", "Signs of a deficiency of vitamin D", true),
    ]);
}

#[test]
fn attached_negation_is_neither_first_nor_exact() {
    assert_title_precedes_rival(&[
        ("소세포폐암", "소세포폐암의 증상과 치료 방법 안내", "비소세포폐암", true),
        ("호지킨 림프종", "호지킨 림프종의 증상과 치료 방법", "비호지킨 림프종", true),
        ("ปลอดภัยในหญิงตั้งครรภ์", "ยาแก้ปวดที่ปลอดภัยในหญิงตั้งครรภ์ และ ขนาดยา", "ยาที่ไม่ปลอดภัยในหญิงตั้งครรภ์", true),
    ]);
}

#[test]
fn typed_phrase_precedes_a_shorter_title_in_another_order() {
    assert_title_precedes_rival(&[
        ("low tsh high t4", "Low TSH high T4: overactive thyroid explained", "High TSH low T4", false),
        ("高血糖", "高血糖的症状、原因与治疗方法", "高血压和低血糖", true),
        ("高血糖", "高血糖：症状、原因与治疗方法", "高血压和低血糖", false),
        (
            "switching from warfarin to apixaban",
            "Switching from warfarin to apixaban: a guide for patients",
            "Switching from apixaban to warfarin",
            false,
        ),
    ]);
}

#[test]
fn other_notation_lists_the_same_strength_or_sign_first() {
    assert_title_precedes_rival(&[
        ("thyroxine 25 micrograms", "Thyroxine 25 mcg tablets", "Thyroxine 25 mg", false),
        ("thyroxine 25 mcg", "Thyroxine 25 micrograms tablets", "Thyroxine 25 milligrams", false),
        ("amoxicillin 250/5", "Amoxicillin 250 mg/5 ml syrup", "Amoxicillin 125 mg/5 ml", true),
        ("storage minus 20", "Storage at -20 °C", "Storage at 20 °C", true),
        ("fever over 3 months", "Fever in babies >3 months", "Fever <3 months", true),
        ("fever <3 months", "Fever in babies younger than 3 months", "Fever over 3 months", true),
    ]);
}

#[test]
fn exact_hit_precedes_every_approximate_one() {
    let title = "Dermatitis Herpetiformis: Skin Manifestation of Celiac Disease (For Health Care Professionals)";
    let mut records =
        Vec::from_iter((0..50).map(|index| create_record(&format!("{index}"), &format!("Topic {index}"), "")));
    records.push(create_record(
        "eczema",
        "Eczema",
        "Eczema is also called dermatitis. Atopic dermatitis is the most common dermatitis.",
    ));
    records.push(create_record("exact", title, ""));
    let results = MemoryIndex::build(&records).run_search("dermatitis");
    assert_eq!(Vec::from_iter(results.hits.iter().map(|hit| &*hit.title)), [title, "Eczema"]);
    assert!(!results.is_approximate);
}

#[test]
fn synonym_is_approximate_and_follows_the_typed_word() {
    let mut rules = tpir_search::PhraseRules::default();
    rules.add_synonym(&["warfarin".to_owned()], "blood thinner");
    let titles = ["Blood thinner dose", "Warfarin dose: INR checks, food and alcohol"];
    let index = MemoryIndex::build(&create_titled_records(&titles)).with_rules(rules);
    for (term, expected_title, is_approximate) in
        [("warfarin dose", titles[1], false), ("thinner dose for warfarin", titles[0], true)]
    {
        let results = index.run_search(term);
        assert_eq!((&*results.hits[0].title, results.is_approximate), (expected_title, is_approximate), "{term}");
    }
}

#[test]
fn scattered_words_in_the_typed_order_do_not_precede_the_subject() {
    for (term, title, rival) in [
        (
            "high blood pressure medicines",
            "Medicines for high blood pressure",
            "High blood sugar and eye pressure medicines",
        ),
        ("insulin glargine dose", "Dose of insulin glargine", "Insulin lispro instead of glargine: dose"),
        ("heart attack symptoms", "Symptoms of a heart attack", "Racing heart and panic attack symptoms"),
    ] {
        assert_first_hits(&[rival, title], &[(term, title, false)]);
    }
}

#[test]
fn dose_of_another_drug_is_neither_first_nor_exact() {
    assert_title_precedes_rival(&[
        ("sertraline 50 mg", "Sertraline 25 mg, 50 mg and 100 mg tablets", "Sertraline with tramadol 50 mg", true),
        ("amlodipine 10 mg", "10 mg amlodipine tablets", "Amlodipine with atorvastatin 10 mg", true),
        ("ramipril 5 mg", "5 mg ramipril capsules", "Ramipril: 5 mg felodipine can be added", true),
        (
            "codeine 30 mg",
            "Codeine 30 mg tablets for pain after surgery",
            "Paracetamol and codeine 500 mg / 30 mg",
            false,
        ),
        ("low tsh high t4", "Low TSH with high T4: overactive thyroid explained", "High TSH low T4", true),
    ]);
}

#[test]
fn keyword_of_several_words_is_a_phrase() {
    for (term, title, rival) in [
        ("low blood sugar", "Hypoglycaemia", "Low blood pressure and high blood sugar"),
        ("vitamin D", "Colecalciferol", "Vitamin K and anti-D injections after birth"),
        ("低血糖", "Hypoglycaemia", "低血压和高血糖"),
    ] {
        let mut records = create_titled_records(&[title, rival]);
        records[0].hints.keywords = vec![term.to_owned()];
        let results = MemoryIndex::build(&records).run_search(term);
        assert_eq!((&*results.hits[0].title, results.is_approximate), (title, false), "{term}");
    }
}
