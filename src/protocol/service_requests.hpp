// The requests and answers by which a gateway makes a shard's calls to outside services. All are from protocol 9 on.
// journal/services.md has the design.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/consumer_requests.hpp"
#include "protocol/cut_requests.hpp"

namespace tandem {

// The same in every attempt of one call, and no other call's.
struct CallKey {
    wire::Fixed64 high{};
    wire::Fixed64 low{};
};

// The message of a KeptRecord, whose process is the asker and whose number is the id of the ask's timer.
struct ServiceCall {
    CallKey key;
    ByteView to;  // Such as "market/pay".
    ByteView request;
    WallTime deadline;
    WallTime due;  // It is not handed out before this.
    std::uint32_t failures = 0;
    bool is_out = false;  // It has been handed out, and is not yet known to have failed.
};

// What the keys of calls follow from, besides the calls themselves.
struct CallKeyBasis {
    // One type that the field which names a request's calls has had: that in this message of this module.
    struct NameForm {
        std::string service;
        std::string request;  // The struct's present name.
        ModuleHash module{};
        std::uint32_t fingerprint = 0;
        friend bool operator==(const NameForm&, const NameForm&) = default;
    };

    std::optional<wire::Fixed64> salt;  // For the services that have none yet.
    std::vector<NameForm> name_forms;   // Oldest first.
    friend bool operator==(const CallKeyBasis&, const CallKeyBasis&) = default;
};

namespace request {

// Hands out calls that are due. A call stays in the shard until it ends, so one whose answer is lost comes again.
// Answered by CallsTaken. Until the next such request, the gateway gets a CallsWait if new calls come.
struct TakeCalls {
    ByteView service;
    std::uint32_t most = 0;
    std::vector<wire::Fixed64> under_way;  // The low halves of the keys of the calls that the gateway is making.
    wire::Fixed64 salt{};  // For keys, unless the shard has one. The first stays, also through restores.
    std::uint64_t quota_bytes = 0;
    ByteView trouble;  // The latest failure, for ListCalls.
};

// Only the first answer to a call counts. Answered by Done, or by Modules if the shard runs another module.
struct AnswerCall {
    ByteView process;
    std::uint64_t ask = 0;
    ByteView to;
    Stamp since = 0;  // From CallsTaken.
    ModuleHash module{};
    ByteView reply;  // A message of that module. If it is empty, the call was refused.
    ByteView request_type;
    ByteView why_refused;
};

// For every shard. Answered by CallTotals.
struct ListCalls {};

}  // namespace request

namespace answer {

struct CallsTaken {
    ByteView calls;           // KeptRecords.
    bool has_more = false;    // Others are due.
    bool has_others = false;  // Some are out or have failed, so ask again soon.
    Stamp since = 0;          // None of the calls had been answered by then.
    ModuleHash module{};
};

struct CallsWait {
    ByteView service;
    ShardId shard = 0;
};

struct CallTotals {
    struct Service {
        std::string name;
        std::uint64_t waiting = 0;  // Including those that are under way or failing.
        std::uint64_t failing = 0;
        std::string trouble;
    };
    std::vector<Service> services;
};

}  // namespace answer
}  // namespace tandem
