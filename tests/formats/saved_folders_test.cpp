// Every later version must open the folders and backups that `save-folders` kept, and find all that it put there.
// If this fails, teach the new version to read the old format: do not save the folders again.
#include "base/os/child.hpp"
#include "base/os/file.hpp"
#include "cluster/map/map_codec.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/tuning.hpp"
#include "control/map_journal.hpp"
#include "io/storage/block.hpp"
#include "io/storage/folder.hpp"
#include "io/storage/offline.hpp"
#include "support/eventually.hpp"
#include "support/eventually_answered.hpp"
#include "support/outcomes.hpp"
#include "support/repeated_input.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;
using testing::HasSubstr;
using testing::Not;

constexpr std::size_t boxes = 3;
constexpr std::uint32_t shards = 4;
constexpr std::int64_t inputs = 50;  // To each ledger: the amounts 1, 2, 3 and so on.
constexpr std::int64_t total = inputs * (inputs + 1) / 2;

// The parameter names an archive.
class SavedData : public testing::TestWithParam<std::string> {
protected:
    void unpack() {
        const std::string archive = fmt::format("{}/{}.tar.gz", SAVED_FOLDERS, GetParam());
        ASSERT_EQ(
            os::Child({"tar", {"--extract", "--no-same-owner", "--file", archive, "--directory", folder()}}).wait(), 0);
    }

    void make_cluster(std::uint32_t first_shards, std::function<void(BoxConfig&)> adjust) {
        cluster_ = std::make_unique<LocalCluster>(LocalCluster::Options{
            .folder = folder(),
            .spec = {.boxes = loopback_boxes(boxes, ports_.first()), .nodes = 1, .shards = first_shards, .lanes = 1},
            .program = tandem_program(),
            .adjust = std::move(adjust)});
        client_ = std::make_unique<rest::Client>(cluster().cluster_file(), patience);
    }

    [[nodiscard]] std::filesystem::path folder() const { return scratch_.path(); }
    LocalCluster& cluster() { return *cluster_; }
    rest::Client& client() { return *client_; }
    json::value inspect(const std::string& name) { return client().get(rest::process_path(name)); }
    static rest::Request post(const std::string& name, std::int64_t seq, std::int64_t amount) {
        return {"POST",
                rest::process_path(name) + "/inputs/Post",
                serialize(json::object{{"amount", amount}}),
                {{"Tandem-Producer", "clerk"}, {"Tandem-Seq", std::to_string(seq)}}};
    }

    void expect_whole(const std::string& name) {
        const json::value process = inspect(name);
        EXPECT_EQ(process.at("state").at("total"), total);
        EXPECT_EQ(process.at("timers"), 1);
        rest::OutputReader reader(cluster().cluster_file(), name, 0);
        for (std::int64_t number = 1; number <= inputs; ++number) {
            const json::value record = rest::parse_json(reader.next(patience).value().data);
            ASSERT_EQ(record.at("body").at("total"), number * (number + 1) / 2);
        }
        EXPECT_EQ(repeat_input(client(), post(name, inputs, inputs)).at("reply").at("total"), total);
        EXPECT_EQ(client().ask(post(name, inputs + 1, 1)).at("reply").at("total"), total + 1);
    }

    void expect_open_desk(const std::string& name) {
        EXPECT_EQ(inspect(name).at("timers"), 3);
        EXPECT_THAT(serialize(client().get(rest::process_path(name) + "/log")), HasSubstr("opened with 200"));
        client().ask(
            {"POST", rest::process_path(name + "-expert") + "/inputs/Answer", "{}", {{"Idempotency-Key", name}}});
        EXPECT_TRUE(eventually([&] { return inspect(name).at("state").at("interest") == 10; }));
        EXPECT_EQ(inspect(name).at("state").at("notices"), 1);
    }

    void expect_what_format_3_added() {
        EXPECT_EQ(client().get("/v1/tables/rates").at("value").at("percent"), 5);
        EXPECT_EQ(client().get("/v1/consumers/auditor").at("records"), inputs);
        EXPECT_EQ(client().call({.target = rest::process_path("desk/erased")}).status, 404);
        for (const char* name : {"desk/early", "desk/late"}) expect_open_desk(name);
    }

    void expect_ledgers() {
        for (const char* name : {"ledger/a", "ledger/b", "ledger/c", "ledger/d"}) expect_whole(name);
        const json::value parked = inspect("ledger/parked").at("parked");
        EXPECT_THAT(serialize(parked.at("reason")), HasSubstr("a negative amount"));
        EXPECT_EQ(parked.at("waiting"), 2);
        client().ask({"POST", "/v1/processes/ledger/parked/resume", R"({"skip":true})"});
        constexpr std::int64_t kept_mail = 7;
        EXPECT_TRUE(
            eventually([&] { return inspect("ledger/sum").at("state").at("total") == 4 * (total + 1) + kept_mail; }));
    }

private:
    TempFolder scratch_;
    FreePorts ports_{boxes * ports_per_box};
    std::unique_ptr<LocalCluster> cluster_;
    std::unique_ptr<rest::Client> client_;
};

// Only the keys and the ports are new.
class SavedFolders : public SavedData {
protected:
    void SetUp() override {
        unpack();
        const std::uint64_t cluster_id = storage::cluster_of(folder() / "b0.data/lane-0").value();
        make_cluster(is_of_0_4() ? shards : shards - 1,
                     [cluster_id](BoxConfig& config) { config.cluster_id = cluster_id; });
        for (const BoxId box : cluster().boxes()) move_to_new_ports(box);
    }

    static bool is_of_0_4() { return GetParam() == "format-2"; }

    // Until then primaries move, and a repeat that meets a move is answered `saved`.
    bool is_every_primary_at_home() {
        return std::ranges::all_of(cluster().boxes(), [&](BoxId box) {
            ClusterFile only_this_box = cluster().cluster_file();
            only_this_box.endpoints = {cluster().endpoint(box)};
            const json::value members = rest::Client(only_this_box, patience).get("/v1/shards").at("shards");
            for (ShardId shard = 0; shard < shards; ++shard) {
                if (members.at(shard).at(0).as_string() != cluster().name(placement_.home(shard))) return false;
            }
            return true;
        });
    }

private:
    void move_to_new_ports(BoxId box) {
        const BoxConfig& config = cluster().config(box);
        MapJournal journal(cluster().data(box), config);
        const MapPtr saved = decode_map(journal.found());
        ASSERT_NE(saved, nullptr);
        Map map = *saved;
        for (const BoxId each : cluster().boxes()) map.boxes.at(each).port = config.boxes.at(each).port;
        journal.write(encode_map(map));
        while (!placement_.follow(map)) continue;
    }

    Placement placement_{ClusterTuning{}.scatter_width};
};

TEST_P(SavedFolders, HoldSnapshotsAndEntriesAfterThem) {
    for (const BoxId box : cluster().boxes()) {
        bool has_both = false;
        for (ShardId shard = 0; shard < shards; ++shard) {
            const Holdings holdings = storage::read_holdings(cluster().data(box), shard);
            has_both = has_both || (!holdings.snapshot.empty() && !holdings.entries.empty());
        }
        EXPECT_TRUE(has_both) << cluster().name(box);
    }
}

TEST_P(SavedFolders, OpenWhole) {
    cluster().start_all();
    ASSERT_TRUE(eventually([&] { return cluster().is_healthy() && is_every_primary_at_home(); }));
    EXPECT_EQ(client().get("/v1/shards").at("splits").as_array().size(), is_of_0_4() ? 0U : 1U);
    if (!is_of_0_4()) expect_what_format_3_added();
    expect_ledgers();
    // Only the release before this one can still go back, so only it waits for `tandem upgrade`.
    EXPECT_EQ(client().get("/v1/status").at("protocol"), newest_protocol - (GetParam() == "folders-0.6.0" ? 1 : 0));
    EXPECT_THAT(serialize(client().get("/v1/tokens")), HasSubstr("consoles"));
    for (const BoxId box : cluster().boxes()) {
        const std::string identity = os::read_file(cluster().data(box) / "lane-0/identity");
        EXPECT_EQ(storage::parse_any_block(identity).value().header.format, storage::disk_format);
    }
    for (const BoxId box : cluster().boxes()) {
        const std::string log = os::read_file(cluster().log(box));
        EXPECT_THAT(log, Not(HasSubstr("damaged")));
        EXPECT_THAT(log, Not(HasSubstr("a copy of its data folder")));  // These releases left no stamp.
    }
}

TEST_P(SavedFolders, MakeANewClusterWhenMostOfThemAreNamedAsGone) {
    cluster().start(0);
    ASSERT_TRUE(eventually_answered(
        [&] { return client().get("/v1/status").at("shards").at("waiting_for").as_array().size() == 2; }));
    const std::string file = cluster().folder().cluster_file();
    EXPECT_THAT(run_tandem({"recover", "b1", "b2", "--yes", "--cluster", file}), prints("This is now a new cluster"));
    EXPECT_TRUE(std::filesystem::exists(file + ClusterFolder::former_ending));
}

using SavedBackups = SavedData;

TEST_P(SavedBackups, AreRestoredWhole) {
    make_cluster(shards, [](BoxConfig& /*config*/) {});
    unpack();
    cluster().start_all();
    ASSERT_TRUE(eventually([&] { return cluster().is_healthy(); }));
    const std::string file = cluster().folder().cluster_file();
    ASSERT_THAT(Program({tandem_program(), "restore", "--from", folder() / "backup", "--cluster", file}).finish(),
                prints("Restored"));
    ASSERT_THAT(Program({tandem_program(), "release", "--cluster", file}).finish(), prints("Released"));
    expect_what_format_3_added();
    expect_ledgers();
}

std::string name_of_archive(const testing::TestParamInfo<std::string>& info) {
    std::string name = info.param;
    std::ranges::replace_if(
        name, [](char letter) { return letter == '-' || letter == '.'; }, '_');
    return name;
}

// 0.4.0 and 0.5.0 wrote the first two.
INSTANTIATE_TEST_SUITE_P(Format, SavedFolders,
                         testing::Values("format-2", "format-3", "folders-0.5.1", "folders-0.6.0"), name_of_archive);
INSTANTIATE_TEST_SUITE_P(Format, SavedBackups, testing::Values("backup-0.5.0", "backup-0.5.1", "backup-0.6.0"),
                         name_of_archive);

}  // namespace
}  // namespace tandem::support
