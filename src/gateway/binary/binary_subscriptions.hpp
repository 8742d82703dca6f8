// The processes that one connection follows in the binary protocol.
#pragma once

#include <map>

#include "gateway/binary/outlet.hpp"

namespace tandem::gateway {

class BinarySubscriptions {
public:
    BinarySubscriptions(Services& services, Outlet& outlet) : services_(services), outlet_(outlet) {}

    // Throws a Refusal if there are too many. Without an era the client is told of none.
    void add(const from_client::Subscribe& subscribe, std::optional<Era> era);
    void resume();
    void stop(CallId id);
    void stop_all();
    [[nodiscard]] bool empty() const { return subscriptions_.empty(); }

private:
    class Subscription final : public FeedReader {
    public:
        Subscription(Outlet& outlet, CallId id, bool knows_eras) : outlet_(outlet), id_(id), knows_eras_(knows_eras) {}

        void on_start(RecordNumber after) override { outlet_.send_frame(to_client::Subscribed{id_, after}); }
        void on_record(RecordNumber number, ByteView message) override {
            outlet_.describe_type_of(message);
            outlet_.send_frame(to_client::Record{id_, number, message});
        }
        void on_missed(RecordNumber first, RecordNumber last) override {
            outlet_.send_frame(to_client::Missed{id_, first, last});
        }
        void on_reset(RecordNumber after) override { outlet_.send_frame(to_client::Reset{id_, after}); }
        void on_era(Era era) override {
            if (knows_eras_) outlet_.send_frame(to_client::NewEra{id_, era});
        }
        [[nodiscard]] bool is_full() const override { return outlet_.note_if_full(); }

    private:
        Outlet& outlet_;
        CallId id_;
        bool knows_eras_;
    };

    Services& services_;
    Outlet& outlet_;
    std::map<CallId, Subscription> subscriptions_;
};

}  // namespace tandem::gateway
