// The requests and answers of consistent cuts and of restores. They belong to the families in requests.hpp.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/entry.hpp"

namespace tandem {

using CutId = wire::Fixed64;
using ModuleHash = wire::Fixed64;

// A shard drops a cut of which it has heard nothing for this long.
inline constexpr Duration cut_lease = std::chrono::seconds(60);

// The same for a query's, whose gateway never waits for its client.
inline constexpr Duration query_lease = std::chrono::seconds(20);

struct CutContents {
    enum class Kind : std::uint8_t { backup, states, states_and_mail };

    Kind kind = Kind::backup;
    // These two are not for a backup.
    std::string prefix;
    std::vector<std::string> fields;  // Empty for whole states.

    [[nodiscard]] bool is_backup() const { return kind == Kind::backup; }
    [[nodiscard]] bool has_letters() const { return kind != Kind::states; }
};

// The last two are for the primary's lane, once every box runs 0.6.1. For `place` it logs a `take`, and answers once
// that is committed. `placed` says that every shard has answered so. A box that has just gone back to 0.6.0 logs them.
// Every node takes them for `keep`, which is answered Done only if the cut is taken.
enum class CutStep : std::uint8_t { take, seal, keep, drop, place, placed };

// A place in one shard's stream of items (cut_items.hpp). Reading begins at {0, 0}.
struct CutCursor {
    std::uint64_t unit = 0;
    std::uint64_t offset = 0;
};

// The two checks change nothing, so that the step after each is taken on every shard or on none.
// `hold_again` is for a shard that a recovery has set back.
// The steps of settling (runtime/cut/hold.hpp) are from `since::mail_while_held` on, and are answered by Settling.
enum class RestoreStep : std::uint8_t {
    check,
    begin,
    abandon,
    finish,
    check_release,
    release,
    hold_again,
    check_settling,
    begin_settling,
    end_settling
};

namespace request {

// For every shard. Answered by Done, Full or Unfinished; by Busy during a split; by NotFound after one that the gateway
// missed.
struct OpenCut {
    CutId cut{};
    CutContents contents;
    std::uint32_t splits = 0;  // How many the gateway knows of.
};

// From `since::queries` on, as OpenCut. What is read is the shard's part of the answer (query/part.hpp). ReadCut is
// answered by Unfinished until that is ready, and by NotFound if the primary has changed since an earlier page.
struct OpenQuery {
    CutId cut{};
    ByteView plan;
    std::uint32_t splits = 0;
};

// For every shard. Answered by Cut for `take`, and otherwise by Done; by NotFound if the shard has lost the cut.
struct AdvanceCut {
    CutId cut{};
    CutStep step = CutStep::take;
    std::vector<SendNumber> taken;  // For `seal`: the highest that each shard had taken from this one at the cut.
};

// Answered by CutPage or NotFound. The shard forgets all that lies before `from`.
struct ReadCut {
    CutId cut{};
    CutCursor from;
    std::uint32_t page_bytes = 0;  // About.
};

// For every shard. Answered by Restoring or Refused.
struct Restore {
    RestoreStep step = RestoreStep::check;
    wire::Fixed64 backup{};  // Its checksum. A restore that broke off can go on with the same one.
};

// The next bytes of the shard's stream of items. Answered by Done or Refused.
struct RestorePart {
    wire::Fixed64 backup{};
    std::uint64_t offset = 0;
    ByteView bytes;
};

}  // namespace request

namespace answer {

struct Cut {
    struct Taken {
        ShardId from = 0;
        SendNumber highest = 0;
    };
    std::vector<Taken> taken;
    std::uint64_t units = 0;
    std::vector<ModuleHash> modules;  // Every one that the shard has run. The last is running.
    bool is_deploying = false;
    wire::Fixed64 tables{};  // Of the versions of its shared tables.
};

struct CutPage {
    ByteView bytes;  // They may begin and end within an item.
    std::optional<CutCursor> next;
};

// How things stood before the step.
struct Restoring {
    bool was_held = false;
    bool had_parts = false;
};

struct Settling {
    bool was_settling = false;
    bool has_work = false;  // It has mail to handle, or letters that have yet to arrive.
    SendNumber last_send = 0;
};

// To an input or a command: the shard has been restored and not yet released, so nothing was applied.
struct Held {};

}  // namespace answer
}  // namespace tandem
