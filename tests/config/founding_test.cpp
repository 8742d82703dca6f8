#include "io/config/founding.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/os/file.hpp"
#include "support/temp_folder.hpp"

namespace tandem {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Founding, ChoosesMoreShardsForEachNodeInASmallCluster) {
    const BoxConfig config = found_cluster({.boxes = loopback_boxes(25, 7400), .nodes = 40}).configs.back();
    EXPECT_EQ(config.shards, 250);
    EXPECT_EQ(found_cluster({.boxes = loopback_boxes(5, 7400), .nodes = 2}).configs.back().shards, 40);
    EXPECT_EQ(config.founders, 25);
    EXPECT_EQ(config.self, 24);
}

TEST(Founding, LeavesOtherToolsFilesInTheFolderAlone) {
    const support::TempFolder scratch;
    std::ofstream(scratch / "pyproject.toml") << "[project]\n";
    const ClusterFolder folder(scratch.path());
    folder.init({.boxes = loopback_boxes(3, 7400)});
    EXPECT_EQ(folder.load_configs().size(), 3);
}

TEST(Founding, RefusesShapesThatCannotCommit) {
    EXPECT_THROW(found_cluster({.boxes = loopback_boxes(2, 7400)}), std::runtime_error);
    EXPECT_THROW(found_cluster({.boxes = loopback_boxes(3, 7400), .nodes = 1, .lanes = 2}), std::runtime_error);
    EXPECT_THROW(loopback_boxes(5, 65530), std::runtime_error);
}

TEST(Founding, ServesPlainHttpOnLoopbackOnly) {
    const auto endpoints_of = [](std::vector<BoxAddress> boxes) {
        const NewCluster cluster = found_cluster({.boxes = std::move(boxes)});
        for (const BoxConfig& config : cluster.configs)
            EXPECT_NO_THROW(check_keys(config.keys, config.boxes[config.self]));
        return cluster.cluster_file.endpoints;
    };
    EXPECT_THAT(endpoints_of({{"a", "127.0.0.2", 10}, {"b", "10.0.0.1", 10}, {"d", "127.example", 10}}),
                ElementsAre("http://127.0.0.2:10", "https://10.0.0.1:10", "https://127.example:10"));
    EXPECT_THAT(endpoints_of({{"a", "::1", 10}, {"c", "fd00::1", 10}, {"d", "127.example", 10}}),
                ElementsAre("http://[::1]:10", "https://[fd00::1]:10", "https://127.example:10"));
}

class Folder : public testing::Test {
protected:
    Folder() {
        std::ofstream(scratch / "code.so") << "code";
        folder.init({.boxes = loopback_boxes(3, 7400), .module = scratch / "code.so"});
    }

    support::TempFolder scratch;
    ClusterFolder folder{scratch / "cluster"};
};

TEST_F(Folder, CanBeMoved) {
    fs::remove(scratch / "code.so");
    fs::rename(folder.path(), scratch / "moved");
    const std::vector<BoxConfig> configs = ClusterFolder(scratch / "moved").load_configs();
    ASSERT_EQ(configs.size(), 3);
    EXPECT_EQ(os::read_file(configs[2].module), "code");
}

TEST_F(Folder, HoldsOnlyFilesThatOthersCannotRead) {
    for (const auto& entry : fs::directory_iterator(folder.path())) {
        EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << entry.path();
    }
}

TEST_F(Folder, KeepsTheAuthoritysKeyFromTheBoxes) {
    EXPECT_THAT(os::read_file(folder.config("b0")), Not(HasSubstr(os::read_file(folder.authority_key()))));
}

TEST_F(Folder, IsNeverOverwritten) {
    const ClusterFile before = load_cluster_file(folder.cluster_file());
    EXPECT_THROW(folder.init({.boxes = loopback_boxes(5, 7400)}), std::runtime_error);
    EXPECT_EQ(load_cluster_file(folder.cluster_file()), before);
}

TEST_F(Folder, ClusterFileMayBeEditedByHand) {
    const auto load = [&](const char* text) {
        std::ofstream(folder.cluster_file()) << text;
        return load_cluster_file(folder.cluster_file());
    };
    const auto refuses_with = [](const char* words) { return ThrowsMessage<std::runtime_error>(HasSubstr(words)); };
    EXPECT_EQ(load("\xEF\xBB\xBF{\r\n\"endpoints\": [\"http://127.0.0.1:1\"],\r\n\"token\": \"t\"}\r\n\r\n"),
              (ClusterFile{{"http://127.0.0.1:1"}, "t"}));
    EXPECT_THAT([&] { load(R"({"endpoint": []})"); }, refuses_with("unknown key 'endpoint'"));
    EXPECT_THAT([&] { load(R"({"endpoints": [], "token": "t"})"); }, refuses_with("at least one box"));
    EXPECT_THAT([&] { load(R"({"endpoints": ["127.0.0.1:1"], "token": "t"})"); }, refuses_with("must start with"));
    EXPECT_THAT([&] { load("{"); }, refuses_with("cluster.json: not valid JSON"));
    EXPECT_THAT([&] { load("{\n\"token\": \"t\",\n}\n"); }, refuses_with("at line 3"));
    EXPECT_THAT([&] { load(R"({"endpoints": ["http://a:1"], "token": "t\n"})"); }, refuses_with("line break"));
}

TEST_F(Folder, KeepsItsKeysOnceTheOperatorsFilesHaveBeenMovedAway) {
    const std::vector<BoxConfig> before = folder.load_configs();
    for (const fs::path& moved : {folder.cluster_file(), folder.authority_key()}) {
        fs::remove(moved);
        EXPECT_THROW(folder.init({.boxes = loopback_boxes(3, 7400)}), std::runtime_error);
        EXPECT_EQ(folder.load_configs(), before);
    }
}

TEST_F(Folder, IsMadeAgainAfterAnInterruptedInit) {
    const ClusterFolder other(scratch / "other");
    fs::create_directories(other.path() / "b2.toml.new" / "in the way");
    EXPECT_THROW(other.init({.boxes = loopback_boxes(3, 7400)}), std::runtime_error);
    ASSERT_TRUE(fs::exists(other.config("b0")));
    fs::remove_all(other.path() / "b2.toml.new");
    other.init({.boxes = loopback_boxes(3, 7400)});
    EXPECT_TRUE(other.holds_cluster());
}

TEST_F(Folder, SavesPathsAsTheOperatorWroteThem) {
    for (const char* path : {"tls/site.pem", "../tls/site.pem", "/etc/tls/site.pem"}) {
        const std::string lines = fmt::format("client_certificate = \"{0}\"\nclient_key = \"{0}\"\n", path);
        const std::string plain = os::read_file(folder.config("b0"));
        os::replace_file(folder.config("b0"), lines + plain);
        folder.save_config(folder.load_configs().front());
        EXPECT_THAT(os::read_file(folder.config("b0")), HasSubstr(lines));
        os::replace_file(folder.config("b0"), plain);
    }
}

}  // namespace
}  // namespace tandem
