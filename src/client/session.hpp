// A client's turns: each passes frames between the box in use and the inputs and queries.
#pragma once

#include "client/boxes.hpp"
#include "client/inputs.hpp"
#include "client/queries.hpp"

namespace tandem::client {

class Session {
public:
    Session(const Access& access, const ClientOptions& options);

    void submit(std::string_view process, const LocalType& type, ByteView message, Client::OnOutcome done);
    [[nodiscard]] bool has_room() const;
    void poll(Duration wait);
    // Polls until the condition holds. Throws ClientError when the client's patience runs out.
    void wait_until(const std::function<bool()>& condition);

    Catalogue& catalogue() { return catalogue_; }
    Inputs& inputs() { return inputs_; }
    Queries& queries() { return queries_; }
    [[nodiscard]] const Boxes& boxes() const { return boxes_; }
    [[nodiscard]] const std::string& producer() const { return producer_; }

private:
    bool turn(Instant now);
    bool receive(Instant now);
    bool tend_boxes(Instant now);
    void on(const to_client::Failed& frame);
    void keep_exception();

    ClientOptions options_;
    std::string producer_;
    Boxes boxes_;
    Catalogue catalogue_;
    Inputs inputs_{catalogue_};
    Queries queries_{catalogue_};

    Instant next_retry_;
    std::uint64_t answers_ = 0;  // Those that ended a call.
    bool in_turn_ = false;
    std::exception_ptr thrown_;
};

}  // namespace tandem::client
