// What all the sessions of one gateway share. Only the gateway's thread touches it, except where it says otherwise.
#pragma once

#include <atomic>
#include <functional>
#include <set>

#include "base/protocol_11.hpp"
#include "cluster/outlook.hpp"
#include "control/control.hpp"
#include "gateway/access.hpp"
#include "gateway/catalog.hpp"
#include "gateway/dispatch/deployer.hpp"
#include "gateway/dispatch/erase.hpp"
#include "gateway/dispatch/reviver.hpp"
#include "gateway/limits.hpp"
#include "gateway/query_line.hpp"
#include "gateway/sign_on/people.hpp"

namespace tandem::gateway {

// For metrics. A scrape can reach any gateway of a box, so each keeps its own and a scrape adds them up.
struct Figures {
    std::atomic<std::uint64_t> connections;
    std::atomic<std::uint64_t> subscriptions;
    std::atomic<std::uint64_t> pending_calls;
    std::atomic<std::uint64_t> resends;
    std::atomic<std::uint64_t> refusals;
    std::array<std::atomic<std::uint64_t>, WaitHistogram::bounds + 1> waits;
    std::atomic<std::uint64_t> waited_us;
};

// The gateways of a box share one.
std::shared_ptr<ProviderWatch> provider_watch_of(Control& control, BoxId self);

struct Services {
    const BoxConfig& config;
    Control& control;
    Dispatcher dispatcher;
    Access access;
    // From any thread: runs the function on the gateway's.
    std::function<void(std::function<void()>)> post;
    // Runs the function on a helper thread, for work that would make this one late with its heartbeats. They run one
    // at a time, in order.
    std::function<void(std::function<void()>)> offload;
    std::shared_ptr<Figures> figures;
    Catalog catalog;
    People people{{provider_watch_of(control, config.self), [this] { return control.last_known_map(); },
                   [this] { return control.now(); }, post}};
    Deployer::ChangeMap change_map = [this](const auto&... given) { change_with_consent(given...); };
    Deployer deployer{dispatcher, change_map};
    Reviver reviver{dispatcher, change_map, [this](std::uint64_t map_version, const OnErasures& done) {
                        control.gather_erasures(map_version, back_here<AllErasures>(done));
                    }};
    ErasureQueue erasures{dispatcher.calls()};
    std::size_t arriving_body_bytes = 0;
    std::size_t large_answer_bytes = 0;  // Of answers over limits::unsent_bytes that their clients have yet to read.
    std::size_t listings = 0;
    QueryLine queries;
    Outlook outlook;
    std::uint64_t outlook_changes = 0;
    bool is_tending_map = false;
    std::set<std::string> witnesses_of_loss;  // The tokens whose clients have been turned away for what they had seen.

    Calls& calls() { return dispatcher.calls(); }
    Feeds& feeds() { return dispatcher.feeds(); }
    ClientHistory& history() { return dispatcher.history(); }
    [[nodiscard]] Instant now() { return calls().now(); }
    // Only while there is one, as there is when the gateway is serving.
    [[nodiscard]] const Map& map() const { return *dispatcher.map(); }
    [[nodiscard]] bool is_serving() const { return dispatcher.map() && control.in_touch(); }

    [[nodiscard]] bool has_room_for_answer(std::size_t bytes) const {
        return bytes <= limits::unsent_bytes || large_answer_bytes < limits::large_answer_bytes;
    }

    // Every input has its caller, since the module that will handle one may be deployed only after it was taken.
    // One that `awaits_release` is not saved by a held cluster, even if it is an admin's.
    void note_sender(const Grant& grant, InputNotes& notes, bool awaits_release) {
        notes.caller = grant.name;
        notes.limits = grant.sender_limits;
        notes.even_if_held = !awaits_release && grant.role == TokenRole::admin &&
                             calls().speaks(since::mail_while_held) &&
                             map().later.since_9.restore == RestoreStage::loaded;
        if (grant.owner != grant.name) notes.stands_for = owner_id(grant.owner);
    }

    [[nodiscard]] CommandVersion version_for(const change::Any& change) const;
    // Asks again for consent whenever another change of the same thing comes first.
    void change_with_consent(const change::Any& change, const std::function<void(const ChangeResult&)>& done,
                             const Consent& consent, bool needs_majority = false);

    // Renews the salt of sessions, lists what a removed box knows, and seals services' headers, a step at a time.
    // Call it for each new map.
    void tend_map();

    // Turns a continuation into a callback for Control, which calls back on a thread of its own.
    template <class Result, class Continuation>
    std::function<void(Result)> back_here(Continuation continuation) {
        return [this, continuation = std::move(continuation)](Result result) {
            post([continuation, result = std::move(result)] { continuation(result); });
        };
    }
};

constexpr std::string_view not_serving = "this box is out of touch with the cluster: try another";
constexpr std::string_view is_held =
    "the cluster has been restored or recovered, and applies nothing until tandem release";

}  // namespace tandem::gateway
