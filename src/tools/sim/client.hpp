// A well-behaved client of a simulated cluster. It numbers its inputs, sends each again until it is answered, resumes
// outputs where they stopped, and leaves a gateway that is dead, silent or out of touch. It is outside every partition.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "tools/sim/host.hpp"

namespace tandem::sim {

class Client {
public:
    // Views last until the handler returns. A handler may use the client.
    using OnAnswer = std::function<void(const answer::Any& answer)>;
    using OnRecord = std::function<void(RecordNumber number, ByteView message)>;
    using OnMissed = std::function<void(RecordNumber first, RecordNumber last)>;
    using OnKept = std::function<void(const KeptRecord& record, StreamPosition position)>;

    // `hosts` has the running host of each box, or null.
    Client(World& world, const Options& options, const std::vector<Host*>& hosts, std::string_view name, BoxId box);
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;
    ~Client();

    // `message` is as from encode_message. Answered by Saved, Duplicate, Refused or NotFound. Returns the input's
    // number.
    std::uint64_t send(const std::string& process, ByteView message, OnAnswer on_answer = {},
                       bool waits_for_reply = true);
    // Any other request that is answered once.
    void call(ShardId shard, const request::Any& request, OnAnswer on_answer);
    // From the first record on. With no `on_missed`, a record that is no longer kept fails the run.
    void follow(const std::string& process, OnRecord on_record, OnMissed on_missed = {});

    // From the last acknowledgement on. The run fails if the consumer is missing.
    void consume(const std::string& consumer, OnKept on_record, std::optional<Range> part = std::nullopt);

    // Otherwise the run fails if a consumer's stream is reset.
    void expect_resets() { resets_ = 0; }
    [[nodiscard]] int resets() const { return resets_.value_or(0); }

    // As a token would grant them. Call it before the first input.
    void set_terms(const InputTerms& terms) { terms_ = terms; }
    // With each shard. Further calls wait in the client.
    void allow_under_way(std::size_t calls) { most_under_way_ = calls; }
    // Keeps to its box, whatever happens to that.
    void stay() { stays_ = true; }
    // Drops the connection, and with it the answers on their way.
    void reconnect(BoxId box);
    void set_reading(bool reading);

    [[nodiscard]] std::size_t unanswered() const { return calls_.size(); }
    [[nodiscard]] const std::string& name() const { return name_; }
    [[nodiscard]] BoxId box() const { return box_; }
    [[nodiscard]] bool has_reconnected() const { return connections_.size() > 1; }

private:
    class Connection;
    class Reader;
    class Sink;
    struct Call {
        ShardId shard = 0;
        std::string request;
        OnAnswer on_answer;
        Instant sent;
        bool to_repeat = false;
    };
    struct Stream {
        std::string process;
        OnRecord on_record;
        OnMissed on_missed;
        RecordNumber position = 0;
    };

    struct Consumption {
        std::string consumer;
        OnKept on_record;
        std::optional<Range> part;
        std::optional<Bookmark> after;
    };

    void transmit(std::uint64_t id, Call& call);
    void on_answer(std::uint64_t id, const std::string& bytes);
    void watch();
    [[nodiscard]] bool is_served() const;

    World& world_;
    const Options& options_;
    const std::vector<Host*>& hosts_;
    std::string name_;
    BoxId box_;
    InputTerms terms_;
    std::vector<std::shared_ptr<Connection>> connections_;  // The last is the one in use.
    std::map<std::string, std::uint64_t> numbers_;
    std::map<std::uint64_t, Call> calls_;
    std::map<ShardId, std::size_t> under_way_;
    std::size_t most_under_way_ = 64;
    std::set<std::uint64_t> impatient_;  // Calls that do not wait for a deferred reply.
    std::uint64_t last_id_ = 0;
    std::deque<Stream> streams_;
    std::deque<Consumption> consumptions_;
    Instant served_at_;
    Instant repeat_at_;
    std::optional<int> resets_;
    bool stays_ = false;
    bool reading_ = true;
};

}  // namespace tandem::sim
