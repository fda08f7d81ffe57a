package dev.tiller.queue.lease;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.rows.ShardRow;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaseSignerTest {
  @Test
  void signaturesMatchThoseOfDataFormat1() {
    LeaseSigner signer = new LeaseSigner(ShardRow.newBuilder().setSecretHigh(1).setSecretLow(2));
    for (String key : List.of("k", "a much longer ordering key", "key")) {
      for (String name : List.of("", "wörker", "w")) {
        ByteBuffer input = ByteBuffer.allocate(100).putLong(3).putLong(4).putInt(5);
        input.putInt(key.length()).put((byte) 1).put((key + name).getBytes(UTF_8));

        LeaseView handle =
            signer.signLease(3, key.getBytes(UTF_8), true, new Lease(4, 5, 0, 0, name, 0, 1), 0);

        assertThat(handle.key().copyToByteString().toStringUtf8()).isEqualTo(key);
        assertThat(signer.verifySignature(handle, name)).isZero();
        assertThat(handle.signature())
            .isEqualTo(Hashing.sipHash24(1, 2).hashBytes(input.flip()).asLong());
      }
    }
  }
}
