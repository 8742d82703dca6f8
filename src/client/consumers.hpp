// The consumers that are being read, and their acknowledgements. Each is asked again, from where it was, until it ends.
// Does no I/O.
#pragma once

#include <map>
#include <set>

#include "client/catalogue.hpp"

namespace tandem::client {

class Consumers {
public:
    // Inputs and queries have the ids below this one.
    static constexpr CallId first_id = CallId{1} << 56U;

    explicit Consumers(Catalogue& catalogue) : catalogue_(catalogue) {}

    CallId open(std::string_view consumer, ConsumeOptions options, Client::OnConsumed on_record);
    void cancel(CallId id);
    void acknowledge(std::string_view consumer, std::string_view id);
    [[nodiscard]] bool empty() const { return readers_.empty() && acknowledgements_.empty(); }
    // Every reader has begun, and every acknowledgement is saved.
    [[nodiscard]] bool is_settled() const;

    void attach(Outbox& outbox);
    void detach() { outbox_ = nullptr; }

    void on(const to_client::Done& frame);
    void on(const to_client::Consuming& frame);
    void on(const to_client::Missed& frame);
    void on(const to_client::Consumed& frame);
    void on(const to_client::Failed& frame);

    // A reader whose callback throws stays before that record, and gets nothing until this is called.
    void resume();

    [[nodiscard]] bool has_retries() const { return !retrying_.empty(); }
    void retry();
    // Whether a reader has long found no room at this box. It ends one that has found none at any box for `patience`,
    // and throws.
    [[nodiscard]] bool needs_another_box(Instant now, Duration patience);

private:
    // Boxes have turned a reader's stream away, and none has begun it since.
    struct NoRoom {
        std::string why;
        std::optional<Instant> since;
        std::uint32_t tries_here = 0;
    };
    struct Reader {
        CallId handle = 0;  // The id of its first stream, by which the program knows it.
        std::string consumer;
        // The prefix goes once the consumer exists, so that a move never brings back one that has been deleted.
        ConsumeOptions options;
        std::shared_ptr<Client::OnConsumed> on_record;  // Shared, so that a callback can end its own reader.
        bool has_begun = false;
        bool was_reset = false;  // These two are since its last record.
        bool has_missed = false;
        std::optional<NoRoom> no_room;
    };
    // Each costs an entry in every shard's log, so a consumer has one under way, and the next takes in all since.
    struct Acknowledgement {
        std::string consumer;
        std::string sent;
        std::string next;
    };

    void ask(CallId id);
    void pause(CallId stream);

    Catalogue& catalogue_;
    Outbox* outbox_ = nullptr;
    std::map<CallId, Reader> readers_;  // By their streams' ids.
    std::map<CallId, Acknowledgement> acknowledgements_;
    std::vector<CallId> retrying_;
    std::set<CallId> paused_;
    CallId next_id_ = first_id;
};

}  // namespace tandem::client
