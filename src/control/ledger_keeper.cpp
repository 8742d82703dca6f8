#include "control/ledger_keeper.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/hash.hpp"
#include "base/os/file.hpp"

namespace tandem {
namespace {

struct LedgerBlock {
    wire::Fixed64 checksum{};
    ByteView entries;
};

}  // namespace

std::vector<LedgerEntry> LedgerFile::load() try {
    std::vector<LedgerEntry> all;
    const std::string bytes = std::filesystem::exists(path_) ? os::read_file(path_) : "";
    for (wire::Reader reader(bytes); end_ < bytes.size(); end_ = bytes.size() - reader.rest().size()) {
        const auto block = reader.get<LedgerBlock>();
        if (block.checksum != wire::Fixed64{hash64(block.entries)}) {
            spdlog::warn("{} is damaged; this box takes the rest from the others", path_.native());
            break;
        }
        std::ranges::copy(wire::Reader(block.entries).get<std::vector<LedgerEntry>>(), std::back_inserter(all));
    }
    return all;
} catch (const std::system_error& error) {
    spdlog::warn("{}; this box takes the erasures from the others", error.what());
    return {};
}

void LedgerFile::append(const std::vector<LedgerEntry>& entries) try {
    std::ranges::copy(entries, std::back_inserter(unsaved_));
    if (unsaved_.empty()) return;
    const std::string encoded = wire::encode(unsaved_);
    const std::string block = wire::encode(LedgerBlock{wire::Fixed64{hash64(encoded)}, encoded});
    const os::File file(path_, O_WRONLY | O_CREAT);
    file.write_at(end_, block);
    file.sync();
    if (end_ == 0) os::sync_folder(path_.parent_path());
    end_ += block.size();
    unsaved_.clear();
    has_failed_ = false;
} catch (const std::system_error& error) {
    if (!std::exchange(has_failed_, true)) spdlog::warn("the list of erasures is not being saved: {}", error.what());
}

LedgerKeeper::LedgerKeeper(ErasureLedger empty, const std::filesystem::path& data, ErrandLinks& links, Loop& disk)
    : links_(links), disk_(disk), file_(data), ledger_(std::move(empty)) {
    ledger_.add(file_.load());
    given_to_file_ = ledger_.entries().size();
}

void LedgerKeeper::set_map(MapPtr map) {
    map_version_ = map->version;
    ledger_.on_map(std::move(map));
    save();
    advance_gatherings();
}

void LedgerKeeper::tick(std::optional<BoxId> coordinator) {
    ask(ledger_.take_boxes_to_ask(coordinator));
    save();
    for (Gathering& gathering : gatherings_) gathering.has_asked_all = false;  // A question may have been lost.
    advance_gatherings();
}

AllErasures LedgerKeeper::gather(std::uint64_t map_version) {
    const std::set<BoxId> unread = ledger_.unread_boxes();
    if (unread.empty() && map_version_ >= map_version) return ledger_.entries();
    ask(unread);
    return std::nullopt;
}

void LedgerKeeper::gather_since(std::uint64_t map_version, OnErasures done) {
    constexpr Duration patience = std::chrono::seconds(5);  // By then a box that is silent has been taken down.
    gatherings_.push_back({map_version, std::move(done), steady_now() + patience});
    advance_gatherings();
}

void LedgerKeeper::advance_gatherings() {
    std::vector<Gathering> open;
    for (Gathering& gathering : std::exchange(gatherings_, {})) {
        if (!advance(gathering)) open.push_back(std::move(gathering));
    }
    gatherings_ = std::move(open);
}

bool LedgerKeeper::advance(Gathering& gathering) {
    const std::set<BoxId> unread = ledger_.unread_since(gathering.map_version);
    const bool has_map = map_version_ >= gathering.map_version;
    if (has_map && unread.empty()) {
        gathering.done(ledger_.entries());
        return true;
    }
    if (steady_now() >= gathering.deadline) {
        gathering.done(std::nullopt);
        return true;
    }
    if (has_map && !std::exchange(gathering.has_asked_all, true)) ask(unread);
    return false;
}

void LedgerKeeper::inherit(std::span<const LedgerEntry> entries) {
    ledger_.add(entries);
    save();
}

void LedgerKeeper::on_frame(BoxId from, const errand::LedgerPage& page) {
    if (ledger_.on_page(from, page)) links_.send(from, ledger_.question_for(from));
    if (page.is_last) advance_gatherings();
}

void LedgerKeeper::ask(const std::set<BoxId>& boxes) {
    for (const BoxId box : boxes) links_.send(box, ledger_.question_for(box));
    links_.flush();
}

void LedgerKeeper::save() {
    const auto fresh = std::span(ledger_.entries()).subspan(std::exchange(given_to_file_, ledger_.entries().size()));
    disk_.post([this, entries = std::vector(fresh.begin(), fresh.end())] { file_.append(entries); });
}

}  // namespace tandem
