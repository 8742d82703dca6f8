// Numbers the inputs to each process and sends each until it has an outcome. Does no I/O.
//
// The cluster applies a number once, so sending again is always safe. Changing an input's number is not: an old copy
// that turned up later would be applied a second time. Yet a refused input uses up no number, and those behind it need
// that. So a blank input takes its place. Inputs are renumbered only under a new producer, once the old one can apply
// nothing more: it has expired, or even a blank was refused and has left a gap.
//
// An input with a key takes no number, so nothing in the cluster keeps it in order. It travels alone for its process.
#pragma once

#include <array>
#include <deque>
#include <limits>
#include <memory>

#include "client/catalogue.hpp"
#include "client/credits.hpp"
#include "client/failures.hpp"
#include "client/name_index.hpp"

namespace tandem::client {

class Inputs {
public:
    Inputs(Catalogue& catalogue, Failures& failures);

    // Every Hello must name this one.
    [[nodiscard]] const std::string& first_producer() const { return producers_.front(); }
    [[nodiscard]] const std::string& latest_producer() const { return producers_.back(); }

    [[nodiscard]] std::size_t size() const { return calls_.size() - free_.size(); }
    [[nodiscard]] std::size_t bytes() const { return bytes_; }
    // Whether an input that has no outcome yet may have reached a box.
    [[nodiscard]] bool has_sent_any() const;

    // With an empty key, the input gets a number.
    void add(std::string_view process, ByteView message, Client::OnOutcome done, ByteView key = {}) {
        stage(process, message, std::move(done), key);
        add_staged();
    }
    // The same, but the latest few wait for `add_staged` while their processes are fetched from memory. They count in
    // `size` and `bytes`, and otherwise it is as if they had not been added yet.
    void stage(std::string_view process, ByteView message, Client::OnOutcome done, ByteView key = {});
    void add_staged() {
        while (first_staged_ != end_staged_) add_first_staged();
    }

    // Sends everything that has no outcome to a new gateway.
    void attach(Outbox& outbox);
    // The gateway is gone. What it was sent may still reach the cluster.
    void detach();

    // Only a hint, which saves waiting for memory: these frames of to_client::Any are about to be handled.
    void expect_answers(ByteView frames);
    // `id` counts from zero. One that is not awaited is ignored.
    void on_saved(CallId id, ByteView reply, bool is_duplicate = false);
    void on_gap(CallId id, std::uint64_t expected);
    void on_failed(CallId id, to_client::Fault fault, ByteView detail);
    void on(const to_client::Uncompared& frame);
    void on(const to_client::Expired& frame);
    void on(const to_client::Credit& frame);

    // While this is true, call `retry` every few milliseconds.
    [[nodiscard]] bool has_retries() const { return !retrying_.empty(); }
    void retry();

private:
    static constexpr std::uint32_t first_burst = 64;
    struct Process;

    struct Call {
        std::uint32_t id = 0;
        std::uint32_t copies = 0;  // Sent to this gateway and not yet answered.
        std::uint64_t seq = 0;
        std::uint64_t order = 0;  // Rises from call to call.
        Process* to = nullptr;    // Null while the call is free or staged.
        Call* next = nullptr;
        std::optional<Outcome::Status> status;
        bool is_uncompared = false;            // The shard could not tell which input had used its number.
        bool was_overtaken = false;            // A stray copy of it came before its blank.
        bool sent_first = false;               // All before it were saved when its latest copy was sent.
        bool is_adrift = false;                // A copy went unanswered.
        bool had_twin = false;                 // A copy was sent while another awaited its answer.
        ClientError::Kind kind{};              // Of a refusal.
        std::string bytes;                     // The message; once it has a status, the reply or the detail.
        std::unique_ptr<std::string> refusal;  // While this is set, a blank is sent in its place.
        std::unique_ptr<std::string> key;      // Null if it has a number.
        WallTime first_sent;                   // To any gateway. Zero until then.
        Client::OnOutcome done;
    };

    struct Process {
        std::string name;
        Call* first = nullptr;
        Call* last = nullptr;
        Call* unsent = nullptr;  // This call and those after it wait to be sent, or sent again.
        std::uint64_t numbered = 0;
        const std::string* shared_producer = nullptr;  // The client's latest when it last began at number 1.
        std::unique_ptr<std::string> own_producer;     // It has left a gap in the numbers of the shared one.
        std::uint32_t burst = 0;  // How many the next retry sends. Zero unless the process is in `retrying_`.
        std::uint32_t turns = 0;  // How often it stands in line for credit.
        bool abandoned = false;
        bool needs_producer = false;  // Nothing is sent until every copy is answered, and it has a new producer.
        bool has_left_gap = false;    // A blank was refused, so its number is unused.
        bool gap_may_fill = false;    // A copy with that number went unanswered.

        [[nodiscard]] const std::string* producer() const {
            return own_producer ? own_producer.get() : shared_producer;
        }
    };

    struct Staged {
        Call* call = nullptr;
        std::string process;
        NameIndex<Process>::Hash hash = 0;
    };

    void add_first_staged();
    Call* take_answered(CallId id);
    void transmit(Process& process, std::size_t most);
    void await_credit(Process& process);
    void name_producer_of(const Process& process);
    [[nodiscard]] static bool will_be_sent(const Call& call);
    [[nodiscard]] static bool can_send_next(const Process& process);
    void on_key_refused(Call& call, to_client::Fault fault, ByteView detail);
    void on_reused(Call& call, ByteView detail);
    void on_refused(Call& call, to_client::Fault fault, ByteView detail);
    void change_producer(Process& process);
    void go_back(Call& call);
    void retry_soon(Process& process);
    void conclude(Call& call, Outcome::Status status, ByteView bytes);
    void settle(Process& process);
    void report_first(Process& process);

    Catalogue& catalogue_;
    Failures& failures_;
    Outbox* outbox_ = nullptr;
    std::deque<std::string> producers_;            // One more for each expiry.
    const std::string* named_producer_ = nullptr;  // The one that the gateway was told last.
    std::deque<Call> calls_;  // By id. Freed calls keep their memory, so a steady stream allocates nothing.
    std::vector<Call*> free_;
    std::vector<const Call*> expected_;
    std::deque<Process> processes_;
    NameIndex<Process> by_name_;
    std::array<Staged, 8> staged_;  // A ring.
    std::uint64_t first_staged_ = 0;
    std::uint64_t end_staged_ = 0;
    std::deque<Process*> retrying_;
    Credits<Process*> credits_;
    std::size_t bytes_ = 0;
    std::uint64_t added_ = 0;
    std::string reported_;
};

}  // namespace tandem::client
