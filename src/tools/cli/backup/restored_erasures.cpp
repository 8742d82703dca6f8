#include "tools/cli/backup/restored_erasures.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/protocol_11.hpp"
#include "tools/cli/backup/known_places.hpp"
#include "tools/cli/erasures.hpp"
#include "tools/cli/moment.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

boost::json::value post(Session& session, const std::string& target, std::span<const LedgerEntry> entries) {
    const std::string body = wire::encode(std::vector(entries.begin(), entries.end()));
    return session.change({"POST", target, body, {{"Content-Type", "application/octet-stream"}}}).json();
}

// Calls `use` with each answer.
void post_in_pages(Session& session, const std::string& target, std::span<const LedgerEntry> entries,
                   const std::function<void(const boost::json::value&)>& use) {
    while (!entries.empty()) {
        const auto page = first_page_of(entries);
        use(post(session, target, page));
        entries = entries.subspan(page.size());
    }
}

}  // namespace

RestoredErasures::RestoredErasures(Session& session, const Place& place, const Cut& cut)
    : session_(session),
      place_(place),
      can_obey_(count_at(session.status(), "protocol") >= since::guarded_erasures),
      ledger_(place.read_ledger(cut.origin)) {
    if (!ledger_ && place.has_places_of(cut.origin)) {
        throw std::runtime_error(fmt::format(
            "{} has lost its ledger of erasures, so a restore could bring erased processes back. Copy the folder "
            "`erasures` from another place of that cluster, or run `tandem backup --erasures-only`. To restore without "
            "a ledger, delete the folder `places`",
            place.store().name()));
    }
    if (!ledger_) return;
    ledger_->whole_until = std::max(ledger_->whole_until, cut.taken);
    // Shards are cut at different moments, so near the cut only they can tell. An erasure with no key is older than
    // any cluster that stores its ledger.
    std::ranges::copy_if(ledger_->entries, std::back_inserter(maybe_later_), [&](const LedgerEntry& entry) {
        return entry.remains.key && entry.remains.key->used_at > cut.taken - erasure_shows_in_backups_for;
    });
    if (!can_obey_ && !maybe_later_.empty()) {
        throw std::runtime_error(
            "processes may have been erased after this backup, and this cluster cannot leave them out yet, so nothing "
            "was restored. Run `tandem upgrade` first");
    }
}

void RestoredErasures::apply(const std::string& path) {
    if (!can_obey_) return;
    try {
        list_in_cluster(session_, place_);
    } catch (const std::runtime_error& error) {
        complain(fmt::format("`tandem erase` will not name this backup: {}", error.what()));
    }
    // An earlier run may have been followed by erasures, and then by the loss of a shard, which has its part anew.
    const std::vector<LedgerEntry> own = fetch_erasures(session_);
    std::ranges::copy_if(own, std::back_inserter(maybe_later_),
                         [](const LedgerEntry& entry) { return entry.remains.key.has_value(); });
    post_in_pages(session_, path + "/erasures", maybe_later_,
                  [&](const boost::json::value& answer) { were_running_ += count_at(answer, "were_running"); });
    if (ledger_)
        post_in_pages(session_, path + "/ledger", ledger_->entries, [](const boost::json::value& /*saved*/) {});
    const bool has_erasures =
        ledger_ ? !ledger_->entries.empty() : field(post(session_, path + "/erasures?find=1", {}), "found") == true;
    if (!has_erasures && own.empty()) return;
    purge_ = count_at(session_.change({"POST", path + "/purge"}).json(), "erasure");
}

std::string RestoredErasures::finish(boost::json::object& answer) {
    if (purge_ != 0) std::ignore = await_purge(session_, purge_, "purging their files of erased processes");
    answer["erased"] = were_running_;
    answer["erasures_known_until"] = nullptr;
    if (!ledger_) return "The backup has no ledger of erasures, so erase again whatever its cluster had erased.";
    const std::string until = exact_moment_text(std::chrono::floor<std::chrono::milliseconds>(ledger_->whole_until));
    answer["erasures_known_until"] = until;
    const std::string left_out = were_running_ == 0 ? ""
                                                    : fmt::format("Left out {} erased after it. ",
                                                                  count_of(were_running_, "process", "processes"));
    return fmt::format("{}Its ledger has every erasure until {}. Erase again any later one that it was not told of.",
                       left_out, until);
}

}  // namespace tandem::cli
