// Unpacks what `save-folders` kept of a release, makes a cluster around it, and knows what that must hold.
#pragma once

#include <zstd.h>

#include <boost/algorithm/string/replace.hpp>
#include <list>

#include "base/hash.hpp"
#include "base/os/child.hpp"
#include "base/os/file.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/storage/block.hpp"
#include "io/storage/folder.hpp"
#include "io/storage/offline.hpp"
#include "support/eventually.hpp"
#include "support/eventually_answered.hpp"
#include "support/outcomes.hpp"
#include "support/repeated_input.hpp"
#include "support/settled.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {

namespace json = boost::json;
using testing::HasSubstr;
using testing::Not;

constexpr std::size_t boxes = 3;
constexpr std::uint32_t shards = 4;
constexpr std::int64_t inputs = 50;  // To each ledger: the amounts 1, 2, 3 and so on.
constexpr std::int64_t total = inputs * (inputs + 1) / 2;

inline std::filesystem::path previous_program_of_build() {
    return tandem_program().parent_path().parent_path() / "lib/tandem/previous/tandem";
}

// With the time of each one's last change, folders included.
inline auto contents_of(const std::filesystem::path& folder) {
    std::map<std::filesystem::path, std::pair<std::filesystem::file_time_type, std::string>> files;
    files[folder].first = last_write_time(folder);
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder))
        files[file] = {file.last_write_time(), file.is_regular_file() ? os::read_file(file) : ""};
    return files;
}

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
    FreePorts ports_{2 * boxes * ports_per_box};
    std::unique_ptr<LocalCluster> cluster_;
    std::unique_ptr<rest::Client> client_;
};

// Only the keys and the ports are new.
class SavedFolders : public SavedData {
protected:
    void SetUp() override {
        if (is_old() && !HAS_GIT_HISTORY) GTEST_SKIP() << "this checkout has no git history";
        unpack();
        const std::string identity = os::read_file(folder() / "b0.data/lane-0/identity");
        const std::uint64_t cluster_id = storage::parse_any_block(identity).value().header.place.cluster;
        make_cluster(is_of_0_4() ? shards : shards - 1,
                     [cluster_id](BoxConfig& config) { config.cluster_id = cluster_id; });
        for (const BoxId box : cluster().boxes()) {
            write_configuration_of_release(box);
            move_to_new_ports(box);
        }
    }

    static bool is_of_0_4() { return release() == "0.4.0"; }
    static bool is_old() { return release() < previous_version; }
    static std::string release() {
        if (GetParam() == "format-2") return "0.4.0";
        return GetParam() == "format-3" ? "0.5.0" : GetParam().substr(GetParam().find('-') + 1);
    }

    Outcome command(std::vector<std::string> words) {
        words.insert(words.end(), {"--cluster", cluster().folder().cluster_file()});
        return run_tandem(std::move(words));
    }
    // The words that run `host` or `migrate` on one box.
    std::vector<std::string> on_box(const char* verb, BoxId box) {
        return {tandem_program(),
                verb,
                "--config",
                cluster().folder().config(cluster().name(box)),
                "--data",
                cluster().data(box),
                "--allow-volatile-data"};
    }
    std::list<Program> begin_migrating(const std::vector<BoxId>& which) {
        std::list<Program> runs;
        for (const BoxId box : which) runs.emplace_back(on_box("migrate", box));
        return runs;
    }
    static void expect_migrated(std::list<Program> runs) {
        for (Program& run : runs) EXPECT_THAT(run.finish(), prints("can open the data"));
    }
    // A folder of 0.6.1 or later must open without it.
    void migrate_if_old() {
        if (!is_old()) return;
        ASSERT_THAT(run_tandem({"migrate", "--dir", folder()}), prints("Migrated."));
    }

    void start_all(const std::filesystem::path& program) {
        cluster().use_program(program);
        cluster().start_all();
        cluster().wait_healthy();
    }

    void start_all_but(BoxId absent) {
        for (const BoxId box : cluster().boxes()) {
            if (box != absent && !cluster().is_running(box)) cluster().start(box);
        }
        cluster().wait_healthy();
    }

    void expect_refused_and_unchanged(BoxId box) {
        const auto before = contents_of(cluster().data(box));
        EXPECT_THAT(Program(on_box("host", box)).finish(),
                    AllOf(fails_with("tandem migrate --config"), fails_with("`tandem upgrade --prepare`")));
        EXPECT_TRUE(contents_of(cluster().data(box)) == before);
    }

    // Also once they have been upgraded and started again.
    void expect_all_that_was_saved() {
        ASSERT_TRUE(eventually([&] { return cluster().is_healthy() && is_every_primary_at_home(cluster()); }));
        if (cluster().size() == boxes) {
            EXPECT_EQ(client().get("/v1/shards").at("splits").as_array().size(), is_of_0_4() ? 0U : 1U);
        }
        if (!is_of_0_4()) expect_what_format_3_added();
        expect_ledgers();
        // The boxes can still go back.
        EXPECT_EQ(client().get("/v1/status").at("protocol"),
                  release() <= previous_version ? oldest_protocol : protocol_of_0_7);
        EXPECT_THAT(serialize(client().get("/v1/tokens")), HasSubstr("consoles"));
        for (const BoxId box : cluster().boxes()) {
            const std::string identity = os::read_file(cluster().data(box) / "lane-0/identity");
            EXPECT_EQ(storage::parse_any_block(identity).value().header.format, storage::disk_format);
        }

        const json::value sum = inspect("ledger/sum").at("state");
        ASSERT_THAT(command({"upgrade"}), prints(fmt::format("protocol {}", newest_protocol)));
        cluster().stop_all();
        start_all(tandem_program());
        EXPECT_EQ(inspect("ledger/sum").at("state"), sum);
        for (BoxId box = 0; box < boxes; ++box) {
            const std::string log = os::read_file(cluster().log(box));
            EXPECT_THAT(log, Not(HasSubstr("damaged")));
            // The earlier releases left no stamp.
            if (!is_old()) continue;
            EXPECT_THAT(log, Not(HasSubstr("a copy of its data folder")));
        }
    }

    MapPtr stored_map(BoxId box) { return decode_map(read_journaled_map(cluster().data(box))); }

private:
    void write_configuration_of_release(BoxId box) {
        const BoxConfig& config = cluster().config(box);
        std::map<std::string, std::string> values{
            {"name", cluster().name(box)},
            {"id", fmt::format("{:016x}", config.cluster_id)},
            {"admin_token", is_old() ? cluster().cluster_file().token : config.admin_token},
            {"sealing_key", config.sealing_key},
            {"ca", config.keys.ca},
            {"certificate", config.keys.certificate},
            {"private_key", config.keys.private_key}};
        for (const BoxAddress& each : config.boxes) values["port of " + each.name] = std::to_string(each.port);
        std::string text = os::read_file(fmt::format("{}/box-{}.toml", SAVED_FOLDERS, release()));
        for (const auto& [word, value] : values) boost::replace_all(text, '@' + word + '@', value);
        os::replace_file(cluster().folder().config(cluster().name(box)), text);
    }

    // In the map's bytes, which so keep the form that their release gave them. A port follows its box's address.
    void move_to_new_ports(BoxId box) {
        struct Envelope {
            std::uint32_t format = 0;
            wire::Fixed64 checksum{};
            std::string packed;
        };
        const BoxConfig& config = cluster().config(box);
        MapJournal journal(cluster().data(box), config);
        auto [format, checksum, packed] = wire::decode<Envelope>(journal.found()).value();
        std::string plain(ZSTD_getFrameContentSize(packed.data(), packed.size()), '\0');
        ASSERT_EQ(ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()), plain.size());
        std::size_t place = 0;
        for (const BoxAddress& each : config.boxes) {
            place = plain.find(each.address, place) + each.address.size();
            const auto old_port = wire::Reader(ByteView(plain).substr(place)).get<std::uint16_t>();
            plain.replace(place, wire::encode(old_port).size(), wire::encode(each.port));
        }
        packed.resize(ZSTD_compressBound(plain.size()));
        packed.resize(ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), 1));
        journal.write(wire::encode(Envelope{format, wire::Fixed64{hash64(packed)}, packed}));
    }
};

inline std::string name_of_archive(const testing::TestParamInfo<std::string>& info) {
    std::string name = info.param;
    std::ranges::replace_if(
        name, [](char letter) { return letter == '-' || letter == '.'; }, '_');
    return name;
}

}  // namespace tandem::support
