#include <fmt/chrono.h>
#include <fmt/format.h>

#include <atomic>
#include <boost/json.hpp>
#include <future>
#include <numeric>
#include <thread>

#include "client/rest/layout_json.hpp"
#include "protocol/cut_items.hpp"
#include "tools/cli/backup/archive.hpp"
#include "tools/cli/backup/commands.hpp"
#include "tools/cli/backup/progress.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;

constexpr std::size_t shards_at_once = 8;
constexpr std::size_t part_bytes = std::size_t{512} << 10U;
constexpr int most_cuts = 3;
constexpr unsigned gone = 410;

const std::map<std::string, std::string> as_octets{{"Content-Type", "application/octet-stream"}};

struct CutLost : std::runtime_error {
    using std::runtime_error::runtime_error;
};

// Calls `work` for several shards at a time, each thread with a client of its own, and `meanwhile` now and then.
void for_each_shard(Session& session, std::size_t count, const std::function<void(rest::Client&, ShardId)>& work,
                    const std::function<void()>& meanwhile = {}) {
    std::atomic<std::size_t> next = 0;
    const auto work_off = [&](ClusterFile cluster, std::size_t first_box) {
        rest::Client client(std::move(cluster), session.timeout());
        for (std::size_t box = 0; box < first_box; ++box) client.move_on();
        try {
            for (std::size_t shard = next++; shard < count; shard = next++) work(client, static_cast<ShardId>(shard));
        } catch (...) {
            next = count;
            throw;
        }
    };
    std::vector<std::future<void>> threads;
    for (std::size_t thread = 0; thread < std::min(shards_at_once, count); ++thread) {
        threads.push_back(std::async(std::launch::async, work_off, session.client().cluster(), thread));
    }
    for (std::future<void>& thread : threads) {
        while (thread.wait_for(std::chrono::seconds(1)) == std::future_status::timeout) {
            if (meanwhile) meanwhile();
        }
        thread.get();
    }
}

std::string size_text(std::uint64_t bytes) {
    return fmt::format("{:.1f} MB", static_cast<double>(bytes) / 1e6);
}

// One try, at one cut.
class Backup {
public:
    Backup(Session& session, const Archive& archive, const std::optional<Manifest>& earlier)
        : session_(session),
          archive_(archive),
          earlier_(earlier),
          cut_(session.change({"POST", "/v1/cuts"}).json()),
          path_(fmt::format("/v1/cuts/{}", count_at(cut_, "cut"))),
          units_(json::value_to<std::vector<std::uint64_t>>(cut_.at("units"))),
          manifest_{count_at(cut_, "origin"), std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now()),
                    json::value_to<std::vector<std::string>>(cut_.at("modules")), std::vector<Extents>(units_.size())} {
        manifest_.erasures = json::value_to<std::vector<std::uint64_t>>(cut_.at("erasures"));
        const Layout layout = rest::layout_from(units_.size(), cut_.at("splits"));
        for (ShardId shard = 0; shard < layout.size(); ++shard) manifest_.ranges.push_back(layout.range_of(shard));
    }
    Backup(const Backup&) = delete;
    Backup& operator=(const Backup&) = delete;

    ~Backup() {
        try {
            rest::Client(session_.client().cluster(), std::chrono::seconds(5)).call({"DELETE", path_});
        } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the cut's lease ends it too.
        }
    }

    void run() {
        if (earlier_ && earlier_->origin != manifest_.origin) {
            throw std::runtime_error(
                "the folder holds a backup of another cluster, which this one would replace. Choose another");
        }
        store_shards();
        for (const std::string& name : manifest_.modules) {
            if (!archive_.has_module(name))
                archive_.add_module(name, session_.change({.target = "/v1/modules/" + name}).body);
        }
        archive_.commit(manifest_);
    }

    void report(const std::filesystem::path& folder) const {
        if (session_.wants_json()) {
            return say_json(json::object{{"status", "backed_up"},
                                         {"shards", units_.size()},
                                         {"bytes", manifest_.bytes()},
                                         {"added_bytes", added_.load()}});
        }
        say("Backed up {} from {} to {}, which added {}.", size_text(manifest_.bytes()),
            count_of(units_.size(), "shard", "shards"), folder.string(), size_text(added_));
    }

private:
    void store_shards() {
        Progress progress("Backing up", std::reduce(units_.begin(), units_.end()));
        Instant kept = steady_now();
        const auto keep_cut = [&] {
            if (steady_now() - kept < cut_lease / 6) return;
            kept = steady_now();
            session_.ask({"POST", path_});
        };
        const auto store = [&](rest::Client& client, ShardId shard) { store_shard(client, shard, progress); };
        for_each_shard(session_, units_.size(), store, keep_cut);
    }

    void store_shard(rest::Client& client, ShardId shard, Progress& progress) {
        const Extents none;
        // A pack that is used again keeps its dead items, which may be of a process that has since been erased.
        const bool may_reuse =
            earlier_ && shard < earlier_->shards.size() && earlier_->erasures.at(shard) == manifest_.erasures.at(shard);
        ShardWriter writer(archive_, may_reuse ? earlier_->shards[shard] : none);
        Buffer partial_item;
        for (std::optional<CutCursor> at = CutCursor{}; at;) {
            const rest::Response response =
                client.call({.target = fmt::format("{}/{}?unit={}&offset={}", path_, shard, at->unit, at->offset)});
            if (response.status == gone) throw CutLost(response.problem());
            if (!response.ok()) throw std::runtime_error(response.problem());
            const auto page = wire::decode<answer::CutPage>(response.body);
            if (!page) throw std::runtime_error("a page of the cut is malformed");
            partial_item.append(page->bytes);
            ByteView stream = partial_item.view();
            for (ByteView item = take_item(stream); !item.empty(); item = take_item(stream)) writer.add(item);
            partial_item.consume(partial_item.size() - stream.size());
            progress.advance((page->next ? page->next->unit : units_[shard]) - at->unit);
            at = page->next;
        }
        if (!partial_item.empty()) throw CutLost("a shard's part of the cut ends in the middle of an item");
        manifest_.shards[shard] = writer.finish();
        added_ += writer.written();
    }

    Session& session_;
    const Archive& archive_;
    const std::optional<Manifest>& earlier_;
    const json::value cut_;
    const std::string path_;
    const std::vector<std::uint64_t> units_;
    Manifest manifest_;
    std::atomic<std::uint64_t> added_ = 0;
};

void check_whole(Session& session, const Archive& archive, const Manifest& manifest) {
    for (const std::string& name : manifest.modules) std::ignore = archive.module(name);
    Progress progress("Checking", manifest.bytes());
    for_each_shard(session, manifest.shards.size(), [&](rest::Client& /*unused*/, ShardId shard) {
        archive.read(manifest.shards[shard], [](ByteView /*item*/) {});
        progress.advance(bytes_of(manifest.shards[shard]));
    });
}

// The same backup always gives a shard the same bytes, so a restore that broke off can simply be run again.
void send_items(rest::Client& client, const std::string& path, const Archive& archive, const Manifest& manifest,
                ShardId to, Range range) {
    Buffer unsent;
    std::uint64_t offset = 0;
    const auto send_part = [&] {
        const ByteView part = unsent.view().substr(0, part_bytes);
        client.ask({"PUT", fmt::format("{}/{}?offset={}", path, to, offset), std::string(part), as_octets});
        offset += part.size();
        unsent.consume(part.size());
    };
    for (ShardId from = 0; from < manifest.shards.size(); ++from) {
        if (!manifest.ranges.at(from).overlaps(range)) continue;
        archive.read(manifest.shards[from], [&](ByteView bytes) {
            // The shard refuses one that is malformed.
            if (const auto item = decode_item(bytes); !item || is_restored_on(*item, range)) unsent.append(bytes);
            while (unsent.size() >= part_bytes) send_part();
        });
    }
    if (!unsent.empty()) send_part();
}

}  // namespace

void backup(Session& session, const std::filesystem::path& folder) {
    const Archive archive(folder);
    const os::File lock = archive.open_for_writing();
    const std::optional<Manifest> earlier = archive.earlier_manifest();
    for (int cuts = 1;; ++cuts) {
        try {
            Backup attempt(session, archive, earlier);
            attempt.run();
            return attempt.report(folder);
        } catch (const CutLost&) {
            if (cuts == most_cuts) throw;
        }
    }
}

void restore(Session& session, const std::filesystem::path& folder) {
    const Archive archive(folder);
    const os::File lock = archive.open_for_reading();
    const Manifest manifest = archive.manifest();
    check_whole(session, archive, manifest);

    const std::string path = fmt::format("/v1/restores/{}", hash64(wire::encode(manifest)));
    const json::value begun = session.change({"POST", path}).json();
    const auto shards = static_cast<std::uint32_t>(count_at(begun, "shards"));
    const Layout layout = rest::layout_from(shards, begun.at("splits"));
    if (field(begun, "has_parts") != true) {
        // Each in turn, since kept records, timers and mail may be of any of them.
        for (const std::string& name : manifest.modules)
            session.change({"POST", path + "/modules", archive.module(name), as_octets});
    }
    {
        Progress progress("Restoring", shards);
        for_each_shard(session, shards, [&](rest::Client& client, ShardId shard) {
            send_items(client, path, archive, manifest, shard, layout.range_of(shard));
            progress.advance(1);
        });
    }
    const std::time_t taken = std::chrono::system_clock::to_time_t(manifest.taken);
    const rest::Response ended = session.change({"POST", path + "/end"});
    // Shards tell the status a moment after they have answered, and until then it would call the restore unfinished.
    const Instant limit = steady_now() + std::chrono::seconds(5);
    while (field(session.status(), "restore") != "held" && steady_now() < limit)
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
    session.report(ended,
                   fmt::format("Restored the backup of {:%F %T} UTC into {}. Its state can be read, but nothing runs "
                               "until `tandem release`.",
                               fmt::gmtime(taken), count_of(shards, "shard", "shards")));
}

void release(Session& session) {
    const rest::Response response = session.change({"POST", "/v1/release"});
    const bool was_held = text_at(response.json(), "status") == "released";
    session.report(response, was_held ? "Released. The cluster is running." : "The cluster is already running.");
}

}  // namespace tandem::cli
