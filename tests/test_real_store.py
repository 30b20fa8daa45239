"""The S3 server on which the tests of `--store` rely must itself keep its conditions."""

from concurrent.futures import ThreadPoolExecutor


def test_one_of_several_racing_conditional_writes_wins(real_s3):
    def put(content, **condition):
        try:
            return real_s3.client.put_object(Bucket=real_s3.bucket, Key="mark", Body=content, **condition)["ETag"]
        except real_s3.client.exceptions.ClientError as refusal:
            assert refusal.response["ResponseMetadata"]["HTTPStatusCode"] == 412

    condition = {"IfNoneMatch": "*"}
    with ThreadPoolExecutor(8) as pool:
        for turn in range(5):
            attempts = [pool.submit(put, f"{turn} {writer}".encode(), **condition) for writer in range(8)]
            [winner] = filter(None, (attempt.result() for attempt in attempts))
            assert real_s3.client.head_object(Bucket=real_s3.bucket, Key="mark")["ETag"] == winner
            condition = {"IfMatch": winner}
