// A process's field `flows`: its waiting handlers, and the messages that came before their `ctx.receive`. It is
// searched without the engine, so that neither a long backlog nor a message that nothing waits for costs an event its
// fuel.
//
// A message is kept only while the process *expects* messages: some handler may still begin a receive, or a hand-over
// is under way. That is the time that a message to the process itself takes to pass the mail ahead of it, since such a
// message may begin the next round of a loop. What is still kept when the process stops expecting is *left over*. No
// later handler gets it, for it was meant for a job that has ended.
//
// The keys tell the entries apart. In rising order, they are of left-over messages, of kept messages by their coming,
// of the hand-over, and of handlers.
#pragma once

#include <optional>

#include "script/state.hpp"

namespace tandem::script {

class FlowStore {
public:
    static constexpr std::int64_t key_of_hand_over = 0;
    // In place of a number. The timer that is due ends it, by beginning its handler.
    static constexpr std::int64_t hand_over_by_timer = 0;
    using Counts = std::map<std::string, std::size_t>;  // By the name of a message.

    explicit FlowStore(Store& flows) : entries_(flows.entries) {}

    // The others need no trial in a deploy, since no code will see them.
    static bool is_handler_or_kept(std::int64_t key);

    // The key of the handler that has waited longest for a message of that name.
    [[nodiscard]] std::optional<std::int64_t> find_receiver(std::string_view message) const;
    [[nodiscard]] bool expects_messages() const;

    // Otherwise it says why not. `journal` is as runtime/kept_messages.ts writes it.
    std::optional<std::string> keep(std::string_view message, std::string_view journal);
    // The key of the oldest kept message of that name, or of the next after a key.
    [[nodiscard]] std::optional<std::int64_t> find_kept(std::string_view message,
                                                        std::optional<std::int64_t> after) const;
    // The latest stay in the state, for an operator to read.
    Counts leave_kept_over();

    [[nodiscard]] bool is_handing_over() const { return entries_.contains(StoreKey{key_of_hand_over, {}}); }
    // A number that no hand-over of this process's name has had.
    [[nodiscard]] std::int64_t next_hand_over(std::int64_t now_us) const;
    // It takes the place of one that is under way, whose end then has no effect.
    void begin_hand_over(std::int64_t number);
    void end_hand_over(std::int64_t number);

private:
    struct HandOver {
        std::int64_t number = 0;
        std::int64_t room = 0;  // In bytes. It spares each message a count of all that are kept.
    };

    [[nodiscard]] Store::Entries::iterator from(std::int64_t key) const { return entries_.lower_bound({key, {}}); }
    [[nodiscard]] std::int64_t room_for_kept() const;
    [[nodiscard]] std::optional<HandOver> hand_over() const;
    void set_hand_over(HandOver hand_over);
    void add_below(std::int64_t end, std::int64_t first, std::string_view label, std::string_view journal);
    void trim_left_over();

    Store::Entries& entries_;
};

}  // namespace tandem::script
