#include "io/config/box_config.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <random>

#include "base/os/file.hpp"
#include "io/config/founding.hpp"
#include "support/temp_folder.hpp"

namespace tandem {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

class BoxConfigFile : public testing::Test {
protected:
    BoxConfigFile() {
        config.cpus = {0, 3};
        config.module = folder / "grid \"é\".so";
        save_box_config(config, file);
        text = os::read_file(file);
    }

    BoxConfig load(const std::string& contents) {
        std::ofstream(file, std::ios::binary) << contents;
        return load_box_config(file);
    }

    std::string refusal_after(const std::string& before, const std::string& after) {
        EXPECT_THAT(text, HasSubstr(before));
        try {
            load(boost::replace_first_copy(text, before, after));
        } catch (const std::runtime_error& error) {
            return error.what();
        }
        return "accepted";
    }

    support::TempFolder folder;
    std::filesystem::path file = folder / "b1.toml";
    NewCluster cluster = found_cluster({.boxes = loopback_boxes(3, 7400), .nodes = 2, .lanes = 2});
    BoxConfig config = cluster.configs[1];
    std::string text;
};

TEST_F(BoxConfigFile, LoadsWhatWasSaved) {
    EXPECT_EQ(load_box_config(file), config);
}

TEST_F(BoxConfigFile, ReadsTheSameAsAWindowsEditorSavesIt) {
    const std::string windows = "\xEF\xBB\xBF" + boost::replace_all_copy(text, "\n", "\r\n");
    EXPECT_EQ(load(windows), config);
    EXPECT_EQ(load(text.substr(0, text.size() - 1)), config);
}

TEST_F(BoxConfigFile, NamesTheLineOfAMisspeltKey) {
    EXPECT_THAT(refusal_after("nodes = 2", "ndoes = 2"), StartsWith(file.string() + ":4: unknown key 'ndoes'"));
    EXPECT_THAT(refusal_after("port = 7404", "prot = 7404"), HasSubstr("unknown key 'prot'"));
}

TEST_F(BoxConfigFile, SaysWhatIsWrongWithAValue) {
    EXPECT_THAT(refusal_after("nodes = 2", "nodes = 1"), HasSubstr(":4: 'nodes' must be a whole number from 2 to"));
    EXPECT_THAT(refusal_after("nodes = 2", "nodes = \"2\""), HasSubstr("'nodes' must be a whole number"));
    EXPECT_THAT(refusal_after("nodes = 2", "nodes = 2.5"), HasSubstr("'nodes' must be a whole number"));
    EXPECT_THAT(refusal_after("nodes = 2", ""), HasSubstr("'nodes' is missing"));
    EXPECT_THAT(refusal_after("nodes = 2", "nodes = = 2"), StartsWith(file.string() + ":4: "));
    EXPECT_THAT(refusal_after("port = 7404", "port = 70000"), HasSubstr("'port' must be"));
    EXPECT_THAT(refusal_after("name = \"b1\"", "name = \"b9\""), HasSubstr("'b9' is not in cluster.boxes"));
    EXPECT_THAT(refusal_after("format = 1", "format = 2\nnovelty = 1"), HasSubstr("reads only format = 1"));
}

TEST_F(BoxConfigFile, RefusesKeysThatAreNotThisBoxes) {
    EXPECT_THAT(refusal_after("name = \"b1\"", "name = \"b2\""), HasSubstr("made for another name or address"));
    EXPECT_THAT(refusal_after(config.keys.private_key, cluster.configs[0].keys.private_key),
                HasSubstr("does not belong"));
    EXPECT_THAT(refusal_after(config.keys.ca, make_authority().certificate), HasSubstr("was not signed by 'ca'"));
}

TEST_F(BoxConfigFile, LoadsOrNamesTheFileWhateverByteIsDamaged) {
    std::mt19937 random(1);
    for (int round = 0; round < 1000; ++round) {
        std::string damaged = text;
        damaged[random() % damaged.size()] = static_cast<char>(random());
        if (round % 10 == 0) damaged.resize(random() % damaged.size());
        try {
            const BoxConfig loaded = load(damaged);
            EXPECT_LT(loaded.self, loaded.boxes.size());
        } catch (const std::runtime_error& error) {
            ASSERT_THAT(error.what(), StartsWith(file.string())) << "round " << round;
        }
    }
}

TEST(BoxAddress, ReadsNamesAndBothKindsOfAddress) {
    EXPECT_EQ(parse_box_address("b0=10.0.0.1:7400"), (BoxAddress{"b0", "10.0.0.1", 7400}));
    EXPECT_EQ(parse_box_address("east-1=[fd00::1]:80"), (BoxAddress{"east-1", "fd00::1", 80}));
    EXPECT_EQ(parse_box_address("b=rack1.example:7400"), (BoxAddress{"b", "rack1.example", 7400}));
}

TEST(BoxAddress, RefusesWhatCouldNotWork) {
    for (const char* text : {"b0", "b0=10.0.0.1", "=10.0.0.1:1", "../x=10.0.0.1:1", "b0=a,DNS:b:1", "b0=0.0.0.0:7400",
                             "b0=10.0.0.1:0", "b0=10.0.0.1:65533", "b0=10.0.0.1:74x"}) {
        EXPECT_THROW(parse_box_address(text), std::runtime_error) << text;
    }
    const auto check_overlapping = [] { check_boxes({{"a", "10.0.0.1", 7400}, {"b", "10.0.0.1", 7403}}); };
    EXPECT_THAT(check_overlapping, ThrowsMessage<std::runtime_error>(HasSubstr("share ports")));
}

}  // namespace
}  // namespace tandem
