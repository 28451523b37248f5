//! Titles that have every typed word, and yet name another dose, type or sign.

mod common;

use common::assert_first_hits;

#[test]
fn title_that_gives_the_typed_word_another_number_or_sign_is_neither_first_nor_exact() {
    for (term, title, rival, is_approximate) in [
        ("insulin u 500", "Insulin U-500 dosing", "Insulin U-100 500 units", true),
        ("type 2 diabetes", "Type-2 diabetes guide", "Type 1 diabetes in children under 2", true),
        ("type-1 diabetes", "Type 1 diabetes guide", "Type-2 diabetes and GLP-1", true),
        ("hsv 2", "HSV-2 infection", "HSV-1 in children under 2", true),
        ("vitamin b 12", "Vitamin B-12 deficiency", "Vitamin B-6 under 12 years", true),
        ("humalog mix 25", "Humalog Mix-25", "Humalog Mix-50 25 units", true),
        ("vitamin b6 100", "Vitamin B-6 100 mg", "Vitamin B6 50 mg 100 tablets", true),
        ("白介素6检测", "白介素-6检测的意义", "白介素-2检测 6岁儿童", true),
        ("Ct值35", "核酸Ct值-35的意义", "核酸Ct值30 隔离35天", true),
        ("CAT评分10", "CAT评分-10分", "CAT评分20分 10个问题", true),
        (
            "er positive her2 negative",
            "ER positive HER2 negative breast cancer treatment",
            "ER negative HER2 positive",
            false,
        ),
        ("rh positive mother", "Care of the Rh positive mother in labour", "Rh negative mother, positive baby", false),
        (
            "amlodipine 5 mg benazepril 10 mg",
            "Amlodipine 5 mg and benazepril 10 mg capsules",
            "Amlodipine 10 mg benazepril 5 mg",
            true,
        ),
        ("warfarin 1 tablet", "Warfarin 1 tablet each evening with food", "Warfarin 1 1/2 tablet", false),
        ("warfarin 1 tablet", "Warfarin 1 tablet each evening with food", "Warfarin 1 ½ tablet", false),
    ] {
        assert_first_hits(&[title, rival], &[(term, title, is_approximate)]);
        assert_first_hits(&[rival], &[(term, rival, true)]);
    }
}

#[test]
fn number_in_a_list_or_after_other_words_is_found_and_approximate() {
    for (term, title) in [
        ("type 2 diabetes", "Diabetes of type 1 and 2"),
        ("amlodipine 10 mg", "Amlodipine 5 mg or 10 mg"),
        ("amlodipine 10 mg", "Amlodipine 5 mg, 10 mg"),
        ("paracetamol 500", "Paracetamol tablets 500 mg"),
        ("paracetamol 6 years", "Paracetamol 250 mg age 6 years"),
    ] {
        assert_first_hits(&[title], &[(term, title, true)]);
    }
    let title = "Warfarin 1 ½ tablet daily";
    assert_first_hits(&[title], &[("warfarin 1 1/2 tablet", title, false)]);
}

#[test]
fn symbols_and_digits_of_every_script_keep_their_signs_and_decimals() {
    for (term, title, rival) in [
        ("dose ≧12", "Dose ≥12 in adults", "Dose ≦12"),
        ("dose ⩾12", "Dose >=12 in adults", "Dose ⩽12"),
        ("dose 12", "Dose 12 in adults", "Dose ≠12"),
        ("serum ↑ potassium", "Serum ↑ potassium in adults", "Serum ↓ potassium"),
        ("group o➖", "Group O- in adults", "Group O➕"),
        ("result hiv+", "Result HIV+ in adults", "Result HIV+/-"),
        ("store —20", "Store -20 in a freezer", "Store 20"),
        ("store 20", "Store 20 in a cupboard", "Store —20"),
        ("store 20", "Store 20 in a cupboard", "Store \u{AD}20"),
        ("dose ၅", "Dose ၅ in adults", "Dose ၂.၅"),
        ("store ၂၀", "Store 20 in a cupboard", "Store -၂၀"),
        ("dose ૫", "Dose ૫ in adults", "Dose ૦.૫"),
        ("dose ௫", "Dose 5 in adults", "Dose ௨.௫"),
    ] {
        assert_first_hits(&[title, rival], &[(term, title, false)]);
        assert_first_hits(&[rival], &[(term, rival, true)]);
    }
}

#[test]
fn negated_word_is_exact_only_for_a_negated_term() {
    for (term, title) in [
        ("daisy pregnant", "Daisy isn't pregnant"),
        ("xray pregnant", "Xray if you aren’t pregnant"),
        ("who breastfeed", "Who oughtn't to breastfeed"),
        ("children aspirin", "Children: never aspirin"),
        ("jarabe azucar", "Jarabe sin azúcar"),
        ("剂量 孕妇", "剂量 非孕妇"),
    ] {
        assert_first_hits(&[title], &[(term, title, true), (title, title, false)]);
    }
}

#[test]
fn dash_after_a_space_and_dash_after_a_word_each_prefer_their_own_title() {
    let [hyphen, minus] = ["אחסון ב-25", "אחסון ב -25"];
    for (term, rival) in [(hyphen, minus), (minus, hyphen)] {
        let title = format!("{term} מעלות לפני השימוש");
        assert_first_hits(&[&title, rival], &[(term, &title, false)]);
    }
}

#[test]
fn hyphen_before_a_dose_does_not_prefer_a_combination_drug() {
    for (drug, combinations, doses) in [
        ("布洛芬", ["布洛芬伪麻黄碱", "复方布洛芬"], ["200mg", "2片", "200毫克"]),
        ("イブプロフェン", ["イブプロフェン配合錠", "複合イブプロフェン"], ["200mg", "2錠", "100mg/5mL"]),
        ("Paracetamol", ["Paracetamol and codeine", "Codeine and paracetamol"], ["500 mg", "500mg", "0.5 g"]),
        ("Ибупрофен", ["Ибупрофен и кодеин", "Кодеин и ибупрофен"], ["200 мг", "200мг", "5 мл"]),
        ("Losartan (Cozaar)", ["Losartan (Cozaar) with thiazide", "Thiazide with losartan (Cozaar)"], ["50 mg"; 3]),
    ] {
        for (combination, dose) in combinations.into_iter().flat_map(|name| doses.map(|dose| (name, dose))) {
            for hyphen_bits in 0..8 {
                let [typed, own, other] = [1, 2, 4].map(|bit| if hyphen_bits & bit == 0 { " " } else { "-" });
                let (title, rival) = ([drug, own, dose].concat(), [combination, other, dose].concat());
                assert_first_hits(&[&rival, &title], &[(&[drug, typed, dose].concat(), &title, typed != own)]);
            }
        }
    }
}

#[test]
fn number_that_a_dash_or_range_mark_ties_to_another_word_is_neither_first_nor_exact() {
    for (term, title, rival) in [
        ("布洛芬-200mg", "布洛芬200mg", "布洛芬伪麻黄碱-200mg"),
        ("布洛芬 -200mg", "布洛芬200mg", "布洛芬伪麻黄碱-200mg"),
        ("布洛芬-200mg", "布洛芬片200mg", "布洛芬伪麻黄碱-200mg"),
        ("insulin-2 IU", "Insulin 2 IU at bedtime", "Insulin correction -2 IU"),
        ("paracetamol-500", "Paracetamol 500 tablets for adults", "Paracetamol and codeine-500"),
        ("type-2 diabetes", "Type 2 diabetes in older adults", "Diabetes type and SGLT-2"),
        ("布洛芬 6个月~2岁", "布洛芬 6个月-2岁", "布洛芬 2岁6个月以上 注意事项"),
        ("布洛芬 6个月～2岁", "布洛芬 6个月-2岁 用法用量和注意事项", "布洛芬 2岁6个月"),
        ("布洛芬 6个月〜2岁", "布洛芬 6个月-2岁 用法用量和注意事项", "布洛芬 2岁6个月"),
        ("布洛芬 6个月—2岁", "布洛芬 6个月-2岁 用法用量和注意事项", "布洛芬 2岁6个月"),
        ("布洛芬 6个月-2岁", "布洛芬 6个月~2岁 用法用量和注意事项", "布洛芬 2岁6个月"),
        ("ibuprofen 6 months ~ 2 years", "Ibuprofen 6 months-2 years: doses", "Ibuprofen 2 years 6 months"),
    ] {
        assert_first_hits(&[rival, title], &[(term, title, true)]);
        assert_first_hits(&[rival], &[(term, rival, true)]);
    }
}

#[test]
fn hyphenated_name_follows_only_a_title_with_the_number_after_the_same_word() {
    for (term, title, rival, is_approximate) in [
        ("paracetamol 500", "Paracetamol-500", "Paracetamol and codeine 500", true),
        ("covid 19 vaccine", "COVID-19 vaccine", "Covid vaccine under age 19", true),
        ("freezer 70", "Freezer 70 C, full instructions", "Freezer-70", false),
    ] {
        assert_first_hits(&[rival, title], &[(term, title, is_approximate)]);
    }
}

#[test]
fn dash_that_can_be_a_minus_sign_prefers_the_negative_number_after_another_word() {
    for (term, title, rival, is_approximate) in [
        ("保存-70度", "保存温度-70度 使用说明", "保存70度", true),
        ("保存 -70度", "保存温度-70度 使用说明", "保存70度", true),
        ("保存70度", "保存温度70度 使用说明", "保存-70度", true),
        ("碱剩余-5mmol/L", "碱剩余值-5mmol/L 的处理", "碱剩余5mmol/L", true),
        ("freezer-70 C", "Freezer temperature -70 C", "Freezer 70 C", true),
        ("华法林-1mg", "华法林-1mg 调整剂量的方法", "华法林+1mg", false),
        ("华法林 -1mg", "华法林-1mg 调整剂量的方法", "华法林1mg", false),
        ("华法林-1mg", "华法林-1mg 用法", "华法林1mg 用法", false),
        ("华法林1mg", "华法林1mg 用法", "华法林-1mg 用法", false),
    ] {
        assert_first_hits(&[rival, title], &[(term, title, is_approximate)]);
    }
}

#[test]
fn article_before_a_sign_is_no_blood_group() {
    let titles = ["Rhesus negative mother: anti-D injections", "Mother with blood group A rhesus negative"];
    assert_first_hits(&titles, &[("I am a rhesus negative mother", titles[0], true)]);
    assert_first_hits(&titles, &[("I am a rhesus negative", titles[1], true)]);
}
