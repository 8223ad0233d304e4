# Nothing could use an archive in SeaweedFS without a region

**Who found it.** An independent test (a model).

**Cause.** Release 1.5.0 began to demand the root element of each reply from S3. SeaweedFS wraps a bucket's region in `CreateBucketConfiguration`.

**Fix.** That root is accepted too. Any other is still refused, since a balancer's page must not pass for a region, and the message names `AWS_REGION`.
The store now also heeds `AWS_EC2_METADATA_DISABLED`, as Amazon's tools do.

**Tests.** `TestTheRegionMayComeAsSeaweedFSGivesIt` and `TestNoRoleIsAskedForWhereThatIsTurnedOff`.
