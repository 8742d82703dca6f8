// The consumers of one connection in the binary protocol.
#pragma once

#include <map>

#include "gateway/consumers.hpp"
#include "protocol/client_frames.hpp"

namespace tandem::gateway {

class BinaryConsumers {
public:
    // The connection's session.
    class Outlet {
    public:
        virtual ~Outlet() = default;

        virtual void send_frame(const to_client::Any& frame) = 0;
        virtual void refuse(CallId id, const Refusal& refusal) = 0;
        virtual void describe_type_of(ByteView message) = 0;
        virtual IsWanted while_client_waits() = 0;
        // If so, `resume` is to be called once it is not.
        virtual bool note_if_full() = 0;
    };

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
