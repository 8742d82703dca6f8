// The consumers of one connection in the binary protocol.
#pragma once

#include <map>

#include "gateway/binary/outlet.hpp"

namespace tandem::gateway {

class BinaryConsumers {
public:
    BinaryConsumers(Services& services, Outlet& outlet) : services_(services), outlet_(outlet) {}

    // These throw a Refusal. `outlet` shares the ownership of the session, which must outlive the call.
    void take(const Grant& token, const from_client::PutConsumer& frame, std::shared_ptr<Outlet> outlet);
    void take(const Grant& token, const from_client::Acknowledge& frame, std::shared_ptr<Outlet> outlet);
    void take(const Grant& token, const from_client::Consume& frame);

    void resume();
    void stop(CallId id) { streams_.erase(id); }
    void stop_all() { streams_.clear(); }
    [[nodiscard]] bool empty() const { return streams_.empty(); }

private:
    class Stream final : private BacklogSink {
    public:
        Stream(BinaryConsumers& owner, const Token& token, const from_client::Consume& frame);
        Stream(const Stream&) = delete;
        Stream& operator=(const Stream&) = delete;
        ~Stream() override { reader_->stop(); }

        void resume() { reader_->advance(); }

    private:
        void on_open(Bookmark from, bool is_reset) override;
        void on_gap(Bookmark to) override;
        bool take(const KeptRecord& record, Bookmark bookmark) override;
        void on_end(End end) override;
        ByteView id_of(Bookmark bookmark);

        BinaryConsumers& owner_;
        CallId call_;
        std::string consumer_;
        Buffer id_;
        Bookmark position_;
        std::shared_ptr<BacklogReader> reader_;
    };

    Consent consent_to_put(const std::string& consumer);
    OnChanged answering(CallId id, std::shared_ptr<Outlet> outlet);

    Services& services_;
    Outlet& outlet_;
    std::map<CallId, Stream> streams_;
    std::map<std::string, CommandVersion> versions_read_;  // Of consumers whose PutConsumer is to be repeated.
    std::size_t changes_ = 0;                              // Under way.
};

}  // namespace tandem::gateway
